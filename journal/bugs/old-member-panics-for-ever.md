# old-member-panics-for-ever

**Found** by a model, as tester site. A member of etcd that comes back with old data is restarted four times a second, and panics each time. Nothing names the remedy.

**Cause,** at f518cb3a. `Keeper::run_member` in `crates/daemon/src/keeper/mod.rs` starts an ended member again in the next round. It doesn't look at how it ended, count, log or back off. It replaces only a member with no log at all.

**Open,** and untried. The script of this name shows it.
