# revived-etcd-advises-reopen

**Found** by a model, as tester site. Two members that were off during a recovery revive the old etcd. `status` there shows every host down, and advises a reopen with data loss for a sound disk.

**Cause,** at f518cb3a. `status` (`crates/blockpool/src/commands/status/mod.rs`) believes whichever etcd its endpoints name, and never looks at the array's marker. The keeper doesn't either, so two old members make a quorum.

**Fix.** `status` and the listings refuse an etcd whose cluster the array has left. The keeper's scout notices the same within 5 s, finds the recovered etcd, and gives the old seat up ([keeping etcd](../keeping-etcd.md)).

**Test.** The script `revived-etcd-advises-reopen`.

**Cost.** Each host lists one folder of the array every 5 s.
