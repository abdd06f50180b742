# backup-hangs-while-etcd-is-down

**Found** by a model, as tester core. While etcd is down, a connected reader of a disk that has no VM, such as a backup, hangs even for a block that it has just read.

**Cause,** at f518cb3a. `while_closed` in crates/disk/src/procedures/queries.rs gives a finding only after a `look`, and `witness` fails without etcd. That is so even when the array has just confirmed a head which etcd is known to have had.

**Open,** and untried. The script of this name shows it.
