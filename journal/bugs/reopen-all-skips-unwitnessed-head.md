# reopen-all-skips-unwitnessed-head

**Found** by a model, as tester newdata. The power fails while a closed disk is being opened. `disk reopen --all` skips it and succeeds, and `status` says OK, but its VM can't start until a second reopen.

**Cause.** The array has the open head, and etcd still has the closed one. `waits_for_reopen` in `commands/reopen.rs` reads the array's head, but wants the disk only if that is older than etcd's. `plan_reopen` could handle the later one.

**Fix.** A reopen takes a disk for waiting also if the array has a later, open head, none of whose holders runs. That holds for named disks too.
`status` reads no heads that etcd has, so it names such a disk only once something has tried to use it.

**Test.** The script of this name.

**Cost.** One read of the head for each named disk that is not listed as waiting.
