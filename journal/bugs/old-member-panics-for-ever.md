# old-member-panics-for-ever

**Found** by a model, as tester site. A member of etcd that comes back with old data is restarted four times a second, and panics each time. Nothing names the remedy.

**Cause,** at f518cb3a. `Keeper::run_member` in `crates/daemon/src/keeper/mod.rs` starts an ended member again in the next round. It doesn't look at how it ended, count, log or back off. It replaces only a member with no log at all.

**Fix.** A member that ends three times in a row, each time within 30 s, stays stopped for one census. If the others have a quorum without it, it is removed and learns anew, and its data is set aside. Otherwise it is tried again every 5 s, and the log names the manual ([keeping etcd](../keeping-etcd.md)).

**Test.** The script `old-member-panics-for-ever`.

**Cost.** None.
