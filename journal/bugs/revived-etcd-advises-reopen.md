# revived-etcd-advises-reopen

**Found** by a model, as tester site. Two members that were off during a recovery revive the old etcd. `status` there shows every host down, and advises a reopen with data loss for a sound disk.

**Cause,** at f518cb3a. `status` (`crates/blockpool/src/commands/status/mod.rs`) believes whichever etcd its endpoints name, and never looks at the array's marker. The keeper doesn't either, so two old members make a quorum.

**Open,** and untried. The script of this name shows it.
