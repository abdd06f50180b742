# On a full array, the reopen of an unwritten disk waits

**How it showed.** A tester of [the fix for writes that a reopen gives up](given-up-write-returns.md) found it, and it is new with that fix. After `recover` the array was full. `disk reopen` and `drain` didn't end for a disk
that had never been written, and `status` said that hosts held writes which the array lacked. Reads were served, and all ended once there was room.

**Cause.** The takeover owes an empty batch, and such a disk has no reserve in its ring.

**Open.** The batch can't be left out, since a mirror may hold the disk's first writes. The fix to try gives each redo log room for one header when it is made. It has not been tried. The first fix stays, since its bug gave wrong data.

That room alone would not do. A ring's first batch also allocates the reserve (`ring_writes_of`), and fails with it. If an empty batch skipped that, a later one would have to make up for it, or the disk could never drain on a full array.
Redo logs that exist already have no such room, and a second reopen would need room for a second header.

Two other ways were weighed, and not built. A reserve in every new redo log would cost each idle clone 1 MiB, and leave existing ones as they are. Owing no batch where the record counts no first write would be wrong
for a disk whose saved log was copied to peers and then given up, unless the record remembered that.

**Test.** `regressions/operating/reopen-hangs-on-full-array` is expected to fail.
