# restored-etcd-is-accepted

**Found** by a model, as tester array. etcd comes back from an old copy of its data. Hosts and commands use it: a deleted disk is listed, and a newer disk can't be opened.

**Cause,** at f518cb3a. The array has visits that this etcd has never recorded, which shows that etcd is old. `Mount::check_is_no_old_copy` (array/src/files/mount.rs) checks only the other direction. Nothing on the array says how far etcd had come.

**Fix.** A daemon's start and each command that has changed names raise a number in etcd, and then on the array (`daemon/src/generation.rs`). An etcd with a lower one is refused by those two, by the listings, by `status` and by `recover`. Running daemons go on. etcd's own revision would not do, since a restore may raise it and leases keep raising it.

**Test.** The script `restored-etcd-is-accepted`, and `a_copy_is_refused_until_etcd_is_emptied_and_recovered`. The older tests of a copy that passes now remove the array's number first, as if the array had been too full for it.

**Cost.** Two listings of the array for each listing or `status`, and up to 1 s if the mount hangs. A write to etcd and a flushed empty file for each start and each command that changes names, however many. Not measured. Daemons that used to start on an old etcd now need the recovery first.
