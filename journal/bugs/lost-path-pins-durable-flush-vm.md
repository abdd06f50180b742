# lost-path-pins-durable-flush-vm

**Found** by a model, as tester core. If a host loses its path to the array, a VM whose disk has durable flush on hangs there, and can't be migrated away.

**Cause,** at f518cb3a. `make_durable` in crates/disk/src/procedures/queries.rs waits until the owner has logged. detour.rs has other hosts read and rename, but not write.
`next_resignation` in duty.rs lets a peer do the logging only if the disk has no writer. The source is a writer until its flush is answered.

**Open,** and untried. The script of this name shows it.
