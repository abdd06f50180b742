# Running daemons missed a restore whose revision was raised

**How it showed.** etcd came back from a backup with a higher revision than before, as its own guide advises. Another host took a disk for clean, so it had two owners, and a drain succeeded without acknowledged writes.

**Cause.** Daemons compared only etcd's own revision. Raising that changes no key.

**Fix** (R35). Each transaction of a daemon demands that host's own key at the revision at which it was last seen, so it changes nothing in an etcd that lacks the host's last swap, and ends that etcd's identity.
This needs no array. Hosts that have made no swap since the backup [learn of it from the array](etcd-member-old-in-partition.md).

**Test.** `regressions/without_etcd/bumped-etcd-loses-writes`, which now goes on through `recover` and reads every write back.

**Cost.** One more comparison and one more key in each transaction, and a second key written by each swap.

**What is left.** See [the other page](etcd-member-old-in-partition.md).
