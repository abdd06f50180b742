# broken-spare-keeps-etcds-seat

**Found** by a model, as tester site. A spare host that can't run etcd, as with a full disk, keeps taking the only learner's place. A dead member's replacement then fails to join etcd.

**Cause,** at f518cb3a. `Keeper::wait_for` in `crates/daemon/src/keeper/mod.rs` sleeps for `SHORT_REST` after it has removed the rival. The rival looks as often, and applies with no pause. A keeper never counts its own failed starts.

**Open,** and untried. The script of this name shows it.
