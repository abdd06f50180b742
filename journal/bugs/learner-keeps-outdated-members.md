# learner-keeps-outdated-members

**Found** by a model, as tester admin. If etcd's members change between a spare's application and the start of its etcd, as with two `forget` side by side, it never gets its seat.

**Cause,** at 3bd29fad. A learner's list of members is saved once, etcd refuses an outdated one, and a learner never gave up.

**Fix.** A learner that keeps ending withdraws, and applies again ([keeping etcd](../keeping-etcd.md)).

**Test.** The script `learner-keeps-outdated-members`.

**Cost.** The seat comes 10 s later.
