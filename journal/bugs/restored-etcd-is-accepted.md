# restored-etcd-is-accepted

**Found** by a model, as tester array. etcd comes back from an old copy of its data. Hosts and commands use it: a deleted disk is listed, and a newer disk can't be opened.

**Cause,** at f518cb3a. The array has visits that this etcd has never recorded, which shows that etcd is old. `Mount::check_is_no_old_copy` (array/src/files/mount.rs) checks only the other direction. Nothing on the array says how far etcd had come.

**Open,** and untried. The script of this name shows it.
