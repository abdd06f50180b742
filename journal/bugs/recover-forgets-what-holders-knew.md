# A recovery forgot that a folder had gone back

- **Found by** a model, as tester array.
- **How it showed.** A disk waited, since its folder was old. After etcd was lost and recovered, its VM was served the old data.
- **Cause.** Daemons that left passed nothing on of the heads that they knew.
- **Fix.** A daemon that leaves puts an `.epoch` file into each folder whose head is older than it knows. The disk then waits, as in [old-head-makes-sweep-delete-writes](old-head-makes-sweep-delete-writes.md).
- **Test.** `crates/lab/tests/regressions/going_back/recover-forgets-what-holders-knew`.
- **Cost.** One read of each of its disks' heads when a daemon leaves, for at most 2 s.
