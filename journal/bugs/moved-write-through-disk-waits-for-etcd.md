# moved-write-through-disk-waits-for-etcd

**Found** by a model, as tester record. An open plain write-through disk was attached on another host, and etcd went down before its VM connected. Every write waited for etcd.

**Cause.** A taker names its session only if it knows that the disk is plain, and it looked that up only for a closed disk.

**Fix.** It opens the inherited mark, wherever that comes from.

**Test.** The script of this name.

**Cost.** None: the new owner would have opened that position next.
