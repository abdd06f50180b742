# write-backs-fill-array-and-stick

**Found** by a model, as tester plain. Several thin plain disks are written back at once to an array that is two thirds full. They fill it with second copies, and all logging stops for good.

**Cause,** at f518cb3a. `segments_that_fit` in crates/store/src/upkeep/home.rs lets every disk count on half of the same free room, and takes one segment even if that doesn't fit. Write-back ignores the reserve of crates/disk/src/procedures/room.rs.
A failed round keeps what it has allocated in the volume.

**Open,** and untried. The script of this name shows it.
