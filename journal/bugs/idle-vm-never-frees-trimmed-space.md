# idle-vm-never-frees-trimmed-space

**Found** by a model, as tester array. A guest trims its data and then stays idle. The space doesn't come back while it is connected, not even after a drain.

**Cause,** at f518cb3a. The cleaner sees only what a checkpoint holds. `next_step` (disk/src/procedures/logging.rs) gives a connected layered disk a checkpoint only after 32 batches or 32,768 entries. A trim of any size is one entry. The timer for a quiet disk applies only to plain disks.

**Open,** and untried. The script of this name shows it.
