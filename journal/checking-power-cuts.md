# Checking that a power cut leaves a disk as it once was

**The problem.** The redo log promises something about a moment that hardly ever comes: if everything loses power now, the volume
and the chain together are a state that the disk really had. The mistakes that break this, such as counting a torn batch, are
visible for a few milliseconds, between two writes to the array.

**Options.**

1. *Cut the power, reopen, and read.* It tests the hosts' recovery too, but a seed gets a few cuts at random moments.
2. *Imagine a cut whenever the array changes.* The checker reads the chain itself, with a random half of the unflushed blocks gone,
   and changes nothing in the run. It uses the product's own chain reader, so it can't tell that hosts would serve that state.

Both are built (`sim/src/trial/power_cut.rs`). The second runs in every seed, at every change for the smallest disks and at a
sample of them for larger ones. The first runs in seeds of its own, where the history is then pinned to what the cut left: each
later read must return exactly that.

**"A state that it had"** is decided without knowing any version. A value may have been in a cell from when its write was sent
until a later write had surely taken effect. The state passes if one moment lies in such a span for every cell. That moment must
be no earlier than the last drain or durable flush, and in a seed with no other fault, at most 10 s ago.

**What it finds.** Seeds run for each failure, from searches that stopped at six or more:

| Rule | Planted bug | Seeds | Seen as |
|---|---|--:|---|
| R14 | `TornBatchCounts` | 3 | a damaged redo log |
| R14 | `PartOfBatchCounts` | 33 | a state that the disk never had |
| R14 | `LoggedWithoutFlush`, `FlushDoesNotWait`, `LateBatches` | 2, 8, 28 | a state that is too old, among others |
| R15 | `NotePassesUnapplied`, `DiscardBeforeNote` | 1, 9 | mostly a state that it never had; mostly a damaged redo log |
| R15 | `ReplacedCountsAsApplied` | 9 | mostly a drain that lies |
| R16 | `RingBlockNotChecked` | 1,000 | a wrong read |
| R17 | `RedoLogNotFlushed`, `ChainNotDiverged` | 28, 8 | mostly a disk that waits, at times a state that is too old; a wrong read |
| R18 | `ReopenIgnoresChain` | 3 | mostly a drain that lies |

The real code showed no fault under these checks.

**What failed.**

- `NoteOverwritesDurableNote` was not found in 5,000 seeds. The simulated array tore writes at a sector's edge, and a note fits in
  one sector. Writes to a redo log now tear after 40 bytes, and seed 712 finds it.
- Two bugs were planted and taken out. Leaving a torn tail in place did no harm in 5,000 seeds, since a later batch would have to
  complete it with the very same blocks. Keeping sealed entries that the chain already has only made takeovers stick. So the
  simulator doesn't show that those two guards are needed. `IgnoreMarks` went with them: the chain's end has replaced the marks.
- The checker raised two false alarms. It took a write that was sent after the cut, and was waiting for the reopen, for one that
  the cut had destroyed. And its operator gave up when the host that was draining a reopened disk crashed, where the command asks
  another. If the real command is killed then too, the disk stays `recovering`, with nothing lost, until a client or a drain comes.

**Older bugs that show differently now.** A late write of a former owner may land in the ring, so the bugs against fencing also count
as found by a damaged redo log or an impossible state. `MarkBeforeDestage` used to lose a write silently; now the takeover sees that
the chain ends too early, and the disk waits. `BareMountIsArray` had swallowed only the bitmap, which a new session now writes
again, and fell to one seed in 5,000. It swallows every write now.

`DropSomeSegments`, which removes the middle one of three segments first, went from one seed in 4,000 to none in 60,000, and was
taken out. It did harm when a block was flushed ahead of the watermark, and so was in no later segment. Now a block is either in the
chain, which overrides every older version, or unlogged, and then it has been copied to the last segment. The rarest that are left
are `NoConfirm` and `DeleteWithoutSeal`, found after 7,633 and 20,296 seeds.
