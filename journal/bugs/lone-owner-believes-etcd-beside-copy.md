# lone-owner-believes-etcd-beside-copy

**Found** by a model, when [the same mistake](../readers-of-closed-disks.md#why-etcd-alone-confirms-nothing) in a closed disk's reader failed `etcds-side-by-side`. It is there at 57756598.

**Cause.** While its watch is unbroken, an owner without a peer believed etcd alone (S15). A taker that uses a copy of etcd gives its notice there and on the array, and the owner's mount hangs.

**Fixed.** Only the array confirms a read, as `lone=1` in `models/readers.cc` checks. Such an owner's cached reads now wait while the array is down, against P45: `lone-owner-reads-wait-for-array`. No fact tells the two cases apart, since in both it sees a silent array, no other host, and an etcd that has its head.
