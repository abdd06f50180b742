# sound-member-is-given-up-with-no-spare

**Found** by a model, as tester newsite. A member of etcd that can't start for a second gives up its vote and its sound data, although no host can take the seat. If another host then dies, mending the first no longer brings etcd back.

**Cause,** in an earlier fix. A keeper counted starts that failed before etcd had seen its data, and replaced the member for them.

**Fix.** Those count only against a learner. A voter is replaced only if etcd itself keeps ending.

**Test.** The script `sound-member-is-given-up-with-no-spare`.

**Cost.** None.
