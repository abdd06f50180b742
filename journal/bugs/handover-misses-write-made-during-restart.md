# handover-misses-write-made-during-restart

**Found** by a model that tested the latest fixes. No release has it.

**How it showed.** After a failed migration, a vhost-user source wrote while its daemon was being restarted, and then left the disk alone. `handover --to` was accepted, and the destination's older write replaced the acknowledged one.

**Cause.** Requests that a ring held when it was resumed were excused from showing that the guest runs. That took in those which the guest had made while the daemon was away.

**Fix.** The excuse is gone, and every write of the source counts (A7).

**Cost.** The false refusal that the excuse had ended came back, and [was later ended in another way](migrated-source-is-said-to-have-run.md).

**Test.** The script of this name. In CI, `a_destination_gets_the_disk_only_if_…` in `disk/tests/hosts/written.rs` checks the rule, but without a ring.
