# reopen-waits-for-fence

**Found** by a model, as tester plain. A plain disk whose folder has gone back can't be reopened, and so is not served, until a dead former owner is fenced.

**Cause,** at f518cb3a. `inherit_from_folder` in crates/disk/src/procedures/reopen.rs fences first, since it compares the volume during the reopen. Reads don't need that comparison, as they go by the map.

**Open.** The script of this name shows it. Nothing was built, since merely dropping the fence would trade this wait for a wrong answer:
a late write of the former owner could land after the comparison, where the map has zeros, and a drain would then call that volume the disk.
A fix must move the comparison (`procedures/strays.rs`) behind the fence in write-back, with a mark in the head that outlives moves and restarts.
