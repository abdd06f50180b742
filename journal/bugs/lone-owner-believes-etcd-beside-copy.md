# lone-owner-believes-etcd-beside-copy

**Found** by a model, when [the same mistake](../readers-of-closed-disks.md#why-etcd-alone-confirms-nothing) in a closed disk's reader failed `etcds-side-by-side`. It is there at 57756598.

**Cause.** While its watch is unbroken, an owner without a peer believes etcd alone (S15). A taker that uses a copy of etcd gives its notice there and on the array, and the owner's mount hangs.

**Open.** The script of this name shows it. The cure is for `goes_by` in `procedures/watch.rs` to name only the array. Such an owner's cached reads would then wait while the array is down, which P45 allows only for a disk that loses a holder meanwhile.
