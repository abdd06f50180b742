# A repeated upgrade trusts a stale bitmap once the tombstone is gone

**How it showed.** `upgrade` fails for one clone, whose volume is out of reach. The operator adopts that by hand, its guest writes, and it is released. etcd is recovered, and `upgrade` is run again. The guest's drained writes
then read as the image's content. Without the recovery they are right. By reading, the pruning of tombstones after a week does the same. A review suspected it, and a tester of the operator's tools reproduced it.

**Promise.** P53 and P4.

**Cause.** `adopt` in `commands/upgrade.rs` takes the bitmap for current unless etcd has a tombstone of that name. Tombstones are pruned, and lost with etcd.

**Fix.** It also asks `Operator::former_disk`, which etcd never prunes and the array has a copy of. A disk that is adopted by hand and then left out by a recovery is not among those, but it leaves a redo log, for which an adoption stops.

**Cost.** A clone whose name an earlier disk of this version has had shares no cached blocks with its image.

**Test.** `regressions/stored/repeated-upgrade-trusts-old-bitmap`.
