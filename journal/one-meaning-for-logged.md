# One meaning for "logged", and rescues that a takeover passes

## The list and an export

`disk list` called a write logged at its batch. An export [ends at the newest record](what-has-counted.md), which came 4 s later. export-lacks-logged-writes cuts the power in between.

| Option | Verdict |
|---|---|
| An export ends at the last batch | It can step back after a failover |
| Only report later | Every write would look 9 s old, against a promise of 10 |
| Record each batch at once | Two more ops for each early batch of a heavy writer, and for each disk that closes |
| Report at the record, and make the record due when its oldest write's batch was | Chosen. A batch on the timer had a record of its own anyway, and early batches still share one |

The options' costs are reasoned, and not measured.

**With no owner.** Only an owner knows its record. The list went by a peer's log, and counted an interim rescue as logged. ownerless-disk-is-listed-as-logged showed 0 for both, and exports that lacked the writes.
Before the list says 0 for such a disk, it now asks the array whether an export gets to the folder's end, and otherwise says "unknown". So does `status`, although a power cut would lose nothing then.
A figure above 0 is still the holder's own, which leaves out an unrecorded batch. The metrics don't ask the array, so with no owner they say only what a reopen would lack.

## A rescue that a takeover passes

An export ends at a stopped holder's rescue. A taker may go on from an earlier base: its rename was already on its way, or it could not list the folder.

| Option | Verdict |
|---|---|
| Exports wait for the first record of each epoch that has inherited a log | A snapshot of the array from the moment after any failover could never be exported |
| A taker that can't list waits | Its guest would wait too, and the late rename would remain |
| Exports wait only if such a rescue lies beyond the base | Chosen. It covers both causes |

Two traps showed on paper. The new owner's first sweep deletes the rescue, so it now keeps the small files that name it until the first record.
And that record may have only the first of several inherited batches, so an owner that finds such a rescue records nothing until all of them count. Only then may a record come later than D3's 10 s.
The rescue alone is no sign, since a deposed host may write one long afterwards.

**A second failover.** The new owner may die after logging a part of a log of several batches. Its successor's base is then beyond the rescue, and exports did not wait.
A rescue now counts as passed until some later epoch has a record. A base that uses the rescue's own blocks has gone on from it, and holds no export up.
