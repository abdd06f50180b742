# Checking failover without a fence

**The problem.** Under R23 a disk is served while a former owner may still write to the array. The rules were model-checked. But the
simulator's array could always fence, or did so within seconds, so it would have passed the code without ever reaching what R23 is about.

## Strays

A *stray* is a host that nobody can fence for a while (`sim/src/cluster/strays.rs`). It is dead, or it is cut off from etcd and all other
hosts and may also be paused. One that is alive keeps the array, and goes on logging, applying, writing directly, filling gaps, discarding
and writing notes until its own checks stop it. It stays a stray for between a second and the whole trial, and in 3% of the seeds for three minutes more.

- Its writes, flushes and reads are held back, each by itself. Each lands just before some op of another host, or just before its fence, or never.
  A dead host's write may be torn.
- Another host's flush doesn't cover its writes, and a restart of the array doesn't end its session. So a note can be read, and then be lost.
- A fence can be made to succeed between a takeover's flush and its reading of the notes.

Seeds from 2²⁴ on lose owners amid the other faults, and trap hosts at each step of a takeover, of opening a ring, and of freeing the others.
Some add power cuts, an array that refuses writes, deletes, old copies of the array, or the loss of etcd. Eleven scenes reach what those seldom do.

## Checks

All earlier checks apply. The checkers' own reader (`sim/src/redo_format.rs`) picks the newest of eight notes and walks the stretches, and
must agree with the hosts' reader on the ring and on the listed blocks. These are new:

| Invariant | Checked |
|---|---|
| No state is behind a mark | The chain reaches every logged mark that any owner has put in a message or a swap, even if that was lost. Content that was once seen under a mark never goes back. In every seed but those with old copies |
| A clean record means that nothing can land | At each write, in every seed |
| The owner finds the chain | The present owner reports no damage, unless the array fails or garbles reads |
| Failover takes 5 s | In a scene with no other fault: from the end of the lease to an acknowledged write. Always for the first three owners, and then if a ring is free |
| No needless wait | When only strays are left of the faults, a read is answered within 5 s, given a free ring, no flag, peers, a log and 1 MiB of memory |
| Everything ends | After the fences the record is clean, lists one ring, and every block that was written to another has been discarded |
| `recover` can believe the hosts | If none reports an unlogged write, the array alone has all that was acknowledged |

`tests/failover.rs` counts 28 situations from outside the hosts, and demands ten seeds for each. 35 bugs are planted against R23.

At 44779ea, 30,000 further failover seeds ran, 18,000 of the first nine scenes, and 18,000 of other kinds. Five failover seeds failed. Two showed the
last two bugs below, and three a check that was too hasty. That search has not been repeated at full size since the fixes.

## What it found

**Three bugs in the code.**

- An owner that opens a ring writes its first note to both slots. If only one landed and the next owner kept that ring, it logged
  batches under a single note. Damage to that note then led a reader back to the ring before, which looked whole. One failover seed in a hundred
  showed it. Such an owner now repeats the note before its first batch (98c2bc0).
- While a ring was being opened, the check of R25 looked only at the ring before. An old copy that arrived between the first batch and the note
  passed it. The owner then wrote a note for a batch that was gone, and no takeover could follow the chain. That batch is now a landmark.
- With write-through, a write keeps its memory until it is applied, but counted against no limit once it was logged. While applying waited for a
  fence, such writes outgrew the host's memory. Now no more are numbered while one waits and applying is stuck.

**Two things that a provisional batch doesn't get (R27).** The checks had to allow for both, and do so only while the chain ends in such a batch.

- Its writer may not write a note. So if the ring has just been restarted, only the newest note leads to it, and damage to that note hides it.
- It can land after a later owner has begun to serve without it. Until that owner's first note, a power cut then leaves the disk as it was
  at the earlier takeover, with writes that were unanswered then, although a read has since shown them to be gone. R18 allows that.

## Bugs that no seed can find

Four planted bugs did no harm in 3,000 seeds. By reasoning, each breaks a rule that another makes redundant, so three were removed:

| Left out | Why it seems harmless |
|---|---|
| A ring's first hash covers its generation | The first batch is always written before the note, and has its epoch in its header |
| A takeover compares its epoch with the newest note's generation | That batch has the generation as its version's epoch, and the takeover compares that too |
| Nothing is applied before the first note | Until then only the stretches are logged, and the old chain has those. The model also needs this for direct writes beside a provisional batch, which no seed has reached |
| A reader lists the in-place entries in stretches | The first note's map has them. The bug is now planted in the takeover that makes that map |

## What failed

- Apart from those four, eight of the first 36 planted bugs were found by fewer than five of 3,000 seeds. Scenes now find each in at least one seed of 20.
  The rarest are now `LoneNoteNotRepeated` and `OpenerWaitsForPeers`, at one seed in 200.
- A stray with no client applied everything before the takeover had begun, and one with a client waited half a minute. It now loses its last client
  some seconds after the takeover.
- The first check for needless waits looked only at the end of the trial, and blamed disks whose log had been out of reach until a moment before.
  The second blamed an owner that had itself been a stray, and was still backing off from its failed flushes. Such an owner now gets 10 s more.

## What is left out

- The notes are read in one op, so a note that changes during that read is covered only by the model. So is a second note that is sent before the first is checked.
- No bug is planted for a check that precedes the note's flush, for notes that are read before the seal, or for a provisional batch that uses
  room which only the newest note frees.
- A full array is one that refuses writes at random. Safety is checked on it, but not that an owner gets anywhere while it stays full.
- A reopen keeps the record's rings and epoch. The record that `blockpool recover` builds, which has neither, is not simulated.
- Strays exist only on the array that can fence. On a shared mount hosts are silent for 8 s at most.
