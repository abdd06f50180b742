# broken-spare-keeps-etcds-seat

**Found** by a model, as tester site. A spare host that can't run etcd, as with a full disk, keeps taking the only learner's place. A dead member's replacement then fails to join etcd.

**Cause,** at f518cb3a. `Keeper::wait_for` in `crates/daemon/src/keeper/mod.rs` sleeps for `SHORT_REST` after it has removed the rival. The rival looks as often, and applies with no pause. A keeper never counts its own failed starts.

**Fix.** A learner that keeps ending withdraws. A host whose learner has failed or was removed stands back for 10 s, and for longer each time, up to 2 minutes ([keeping etcd](../keeping-etcd.md)).

**Test.** The script `broken-spare-keeps-etcds-seat`.

**Cost.** A host that has been mended may wait that long for its seat.
