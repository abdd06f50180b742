# idle-written-disks-outgrow-memory

Found by a model that tested storms.

**How it showed.** 64 idle desktops took a daemon of 512 MiB to 647 MiB.

**Cause.** A map's entries since its last checkpoint took up to 2.3 MiB for each disk, and nothing counted them. Each owned disk's tasks took another 100 KB.

**Fix.** These tails are charged to the cache. Beyond a 32nd of the memory, or 8 MiB, the disks whose tails are at least the mean write a checkpoint. The tasks box their steps. The script's peak is now 529 MiB.

**Test.** `crates/lab/tests/regressions/memory/idle-written-disks-outgrow-memory`, and `memory::idle_disks_keep_little_of_their_maps_tails` in `crates/disk/tests/hosts`.

**Cost.** More checkpoints on a host that has over 14 full tails for each GiB.
