# Cutting the log into parts

## Problem

The log's files were small, but they were slices of three large objects. `Owner` had 30 fields that any of six files could change,
and 98 functions took a `Context` whose fields were all public. Nothing showed which code could lose a write and which could only be
slow, and planted bugs sat inside the conditions that they broke. The redo log was about to be built on top of that.

## First, a way to see that nothing changed

Passing seeds show only that a refactoring is still correct. They don't notice a lost optimisation, or a retry that now comes a tick
late. So `blockpool-sim digest` (`4bb7fba`) hashes the time and the values of every input and output, the bytes of every message,
and each host's status at every tick, over 2,000 seeds of all six kinds. That takes about 6 s on eight threads.

Hashing the `Debug` text would have been simplest, but would change with every rename. Deriving `Hash` would have touched every
type on the interface. The digest keeps only the words of that text that contain a digit or are booleans, plus the variant's number.
It does depend on the order of fields. It sees nothing of CPU time, nor any path that those seeds don't take.

The digest was the same before and after the moves (`a0ac4fe`) and the split (`f417710`).

## Folders

| option | for | against |
|---|---|---|
| By subject, in one level: `owner/`, `recovery/`, `backpressure/` and so on | short paths | a reader must already know that `replica/credit.rs` is harmless and its neighbour is not |
| `safety/` and `policy/`, each by subject | the path answers that question, and a script can check that policy never imports safety | longer paths; one subject may be in two places |

Only the second was built. It isn't perfect: `dispatch/` has both the destage scheduler, which is policy but has to reach into
every disk, and the routing of leases and records, which must be right. The two lengths of a read lease, which
R9 depends on, first went to `policy/` among the other limits, and had to be moved out again.

## Context

| option | against |
|---|---|
| Pass every service by itself | `Disk::step` and `Owner` would take ten arguments |
| A trait for each subject, on one object | the borrow checker still sees one object, and tests need a fake |
| Six subjects in one `Shared`, which only the connecting code sees | a part's function takes up to three subjects |

The third was built, and the others were rejected on paper. Of the functions that took everything, 27 are left, all in `dispatch/`,
`Disk` and `Owner`. The time, the random numbers and the counters went into `Io` with the outputs, because nearly every function
that needs one needs another. One stream of random numbers for the whole host also kept the digest comparable.

## What the cut showed

- Reads waited for proof of ownership in two places, at their start and at their end, with two copies of the logic. Both are now
  `OwnershipCheck`.
- Reads called back into the commit code when a partial block's old content arrived, and asked replication for its lease. They now
  only return what they gathered, and the owner decides where that goes.
- The import check found circles that reading had missed, in `power_off/` and `redo/`. Each ran through a small type that was
  defined beside the code that first used it.

## Assertions and planted bugs

Assertions are for debug builds only. Dirty data exists only in memory, so a panic that strikes an owner and its peer alike loses
writes. An assertion can also hide a planted bug's real harm: "a pass holds only committed writes" stops `CommitOutOfOrder` in
seed 0, and the harm that the test demands first shows in seed 5. Of the first 28 planted bugs, the other 27 were found at the same
seed before and after the split, and afterwards all 68 were found.
