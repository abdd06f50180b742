# failing-write-back-fills-array-with-garbage

**Found** by a model that tested the array's faults.

**How it showed.** A plain disk's write-back kept failing on a damaged volume. Its folder grew by all that the guest wrote, until the array was full and every other disk's logging hung.

**Cause.** Cleaning never ran while a write-back was due, since that empties all segments anyway. On a full array the write-back went first too.

**Fix.** After a write-back whose work was not committed, cleaning has its turn. That holds on a full array and for closed disks too.

**Cost.** After a passing failure, a disk may copy live blocks that the next write-back would have freed.

**Test.** `a_disk_whose_write_back_keeps_failing_…` and `a_closed_disk_whose_…` in `crates/disk/tests/hosts/shares.rs`, and the script of this name.
