# returning-spares-reset-ends-new-etcd

**Found** by a model, as tester admin. A host without a member was off during a recovery. The two commands that the manual prescribes for its return end the new etcd, if that has only one other member so far.

**Cause,** at 3bd29fad. `etcd reset` dropped a seat without asking whether the first host's etcd needed its vote.

**Fix.** It keeps a seat that is one of two in the etcd that runs on the first host. The manual no longer asks for those commands.

**Test.** The script `returning-spares-reset-ends-new-etcd`.

**Cost.** None.
