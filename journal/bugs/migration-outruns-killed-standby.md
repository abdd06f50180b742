# migration-outruns-killed-standby

**Found** by the model that built the standby, and listed as a known issue. A model that tested the clients saw it also with the daemon back in time, since QEMU connects up to a second later.

**How it showed.** A daemon and its standby were both killed during a migration. The guest arrived with old content in pages that it had read into, and wrote on.

**Cause.** QEMU throws its log of changed pages away when the socket closes, and migrates on. Nothing of ours is left that could keep it.

**Fix, in part.** Both processes lock a file for the log. It is removed once QEMU reads that log or a later one, so a file without a lock shows a lost log, and needs no daemon. libvirt's watcher then cancels the migration, which can be repeated. A first try cancelled at once, and so failed slow migrations that the next daemon makes whole. Now one that needs over 30 s more waits 15 s for that daemon. If it is too late, the hook hands nothing over, so the stale memory never reaches a disk. `disk handover` refuses too.

A mark in etcd could not be cleared by a standby. To refuse any log that is still open would have ended sound VMs after a single restart, since QEMU sends a new log when it reconnects to a source that has finished. A flag in the guest's ring would travel with the VM, but only act once the source is gone.

**What is left.** A bare QEMU's migration still completes with stale memory. A handover that is given on another machine, or with `--to`, doesn't see the file. A daemon that is back in the moment between the switchover and the source's end leaves the file, unless that source's rings are stopped again.

**Cost.** Each watcher reads one folder four times a second.

**Test.** `a_log_counts_as_lost_…` in `crates/vhost`, `clients/handover-is-refused-after-killed-standby` and `libvirt/migration-is-cancelled-after-killed-standby`.
