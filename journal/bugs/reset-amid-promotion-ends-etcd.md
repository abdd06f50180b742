# reset-amid-promotion-ends-etcd

**Found by** a fixer who read returning-spares-reset-ends-new-etcd for races. That script stops a member as soon as etcd lists it as a voter.

**How it showed.** `etcd reset` on the second of two voters gave up its data, and etcd had no quorum from then on.

**Cause.** The command kept the data only if the saved seat was a voter's. etcd promotes a learner first, and its host notes that a round later.

**Fix.** A learner of the named etcd keeps its data too, while there are fewer than three voters.

**Test.** `regressions/site/reset-amid-promotion-ends-etcd`. The moment is too short to hit, so the script puts the learner's seat back.

**Cost.** `etcd reset` no longer replaces such a learner. The service does that by itself if the learner keeps ending.
