# The space that a ring takes

## Problem

Three faults of 2db79e1, each shown on real processes:

- On a full array, a disk that overwrote one block could not be drained. Its ring had been given back, and was needed again. 0.1.0 could drain it.
  The tests of full arrays hid this by allocating the whole ring first.
- Where holes can't be punched, as on NFS 3, each discard was written as zeros, and the ring went on to its full 1.5 GiB.
- An owner gave back only what its own notes had passed. After twelve moves a clean disk of 32 MiB kept 224 MiB.

## What was built (c4aaaf3)

The ring's first blocks are a reserve that is never discarded. When all is applied and the ring is used beyond them, a note starts the chain at the first
block of the next lap. A discard of the ring does nothing where holes can't be punched. A new owner discards all that the chain doesn't use.

None of the other options below was built. Their costs are by arithmetic.

| Question | Chosen | Not chosen |
|---|---|---|
| When is the reserve allocated? | With the first batch, by `fallocate`: one op in a disk's life. Where that is missing, by writing zeros | When the disk is made: 4 GiB for 4,000 clones that may never be written. Always by writing zeros: 16 ops for each desktop in its first boot |
| How large is it? | 1 MiB. For a disk of up to 6 MiB it is the whole disk | 4 MiB for all: 16 GiB for the fleet, and more than a clean disk should keep |
| What of a backlog beyond it? | It waits for room | Logging it in pieces. A batch must be a state that the disk had, and the log keeps only each block's newest version |
| Who frees what a move left? | The next owner, unless the record had no segments | Every owner: a discard, a note and their flushes for each desktop each morning |

The rule for tiny disks gives a firmware's variables a promise with no limit. I also chose it with an eye on an old test, which overwrites 4 MiB of a
4 MiB disk on a full array, and now passes as it was written.

## A restart made a damaged note dangerous

If the newest note is damaged, a reader begins at the other. That used to be safe: the older chain either led on to the newest batch, or had lost its
beginning to a discard, which the reader noticed. After a restart the older chain can be whole and simply end, with the later batches in another lap.
The reserve adds a second way, since it keeps a chain's beginning while the rest is discarded.

So now nothing that the older note leads to is destroyed until that note has been replaced, if need be by a copy of the newest. That costs a write and a flush
for each restart. A damaged newest note then loses nothing, and the reader's rule about garbled notes is gone. The simulator reads redo logs without their
newest note too, and finds the planted `OlderNoteIgnored` in about a third of its seeds.

## What it costs

In the storm model, at 0539014 and then c4aaaf3. `login` was run with three shuffles, which shows how much is chance. The others were run once.

| Row | p99 wait, s | Write ops | Drain, s |
|---|---|---|---|
| `storm-small` | 9.31, 9.32 | 119,737, 120,304 | 1.9, 2.1 |
| `login` | 44.8 to 46.9, 43.2 to 48.2 | 417,248, 417,624 | 116, 115 |
| `workday` | 4.14, 4.15 | 158,537, 159,154 | 42.2, 42.0 |
| `moves` | 18.0, 17.7 | 10,568, 10,669 | 2.9, 2.9 |
| `patch` | 0.492, 0.489 | 51,948, 50,976 | 0.41, 0.35 |
| `write-burst` | 9.45, 8.12 | 882,408, 882,345 | 42.2, 46.0 |
| `office` | 0.501, 0.497 | 152,122, 153,631 | 0.37, 0.39 |

On real processes without hole punching, 240 MiB of overwrites in rounds of 8 leave a redo log of 9 MiB. After twelve moves a clean disk keeps under 2 MiB.

## Wrong guesses

- **Positions alone can say what takes space.** A restart skips the rest of a lap. If the chain had wrapped round, my first version forgot the part before the wrap.
  I found that by reading, and no test of the time did: the simulator checks content and not space.
- **The usual seeds would find a discard that covers the chain.** None of 11,650 did. My guess is that they mostly discard with an empty chain. The scene of refused
  writes finds it in one seed of six.
- **A test that drains, writes once and moves would show the leak.** It passed without the fix. The guest has to keep writing during the drain.

## Still wrong

- The block map's slots have no reserve, since a 40 GiB disk's take 5 MiB. Overwrites add nothing to the map. But if the array fills between a disk's
  writing thousands of scattered new blocks and its next note, that note waits for room, and so does the disk.
- A disk that has never been written has no reserve, even if its volume is fully allocated. A disk can also miss its reserve if its first batch lands, the
  allocation doesn't, and it then moves.
- Without hole punching, a disk that is never done applying never restarts, and its ring still grows to its full size.
