# A wrong clock pruned a tombstone that a host still needed

**How it showed.** A disk was deleted from a machine whose clock was 8 days behind, while its peer was cut off. The next delete pruned the tombstone, and that peer could never leave in order.

**Cause.** Tombstones went by their age alone, and a peer drops a log only on seeing a record (R4). A partition of a week would have done the same with right clocks.

**Fix** (R22). Old tombstones go only if every host that is not forgotten answers, and none holds anything of those disks.

**Test.** `regressions/without_etcd/unset-clock-prunes-tombstone`, which also checks that the tombstone goes afterwards.

**Cost.** A removal that finds old tombstones asks every host for its status. While a host is down and not forgotten, tombstones stay in etcd.

**What is left.** A host that was forgotten while it was only cut off is not waited for. It may have to be killed, which loses nothing of the deleted disk.
