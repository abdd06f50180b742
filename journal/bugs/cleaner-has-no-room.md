# The cleaner has no room

**Found by** a model, in the simulated hosts.

**How it showed.** Once others had filled the array to its last byte, cleaning freed nothing.

**Cause.** Dead segments are deleted only after a checkpoint that drops them, and that needs room.

**Fix.** A shared mount holds 2 MiB in `.blockpool/spare-room.cleaner`. The sweeper removes that file when a disk that may have garbage finds no room, and has the disk cleaned at once. The file is made again when room is no longer scarce.
Deleting the segments first was rejected: the position that counts would name files that are gone, which is what damage looks like.

**Cost.** 2 MiB. It is still open where the filler takes that room first, where a snapshot of the array keeps it, or where no segment is nearly dead: `cleaning_frees_space_…` in `crates/disk/tests/hosts/known_limits.rs`.

**Test.** `regressions/upkeep/cleaner-has-no-room`. Its first version had all data in one segment, which 2 MiB can't clean. It passed now and then only because the guest's batch took the spare room. It now looks at the folder's size.
