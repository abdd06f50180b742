# new-mount-point-stops-join

**Found** by a model, as tester newsite. After `array.directory` has been changed and the daemons restarted, no host can join until `blockpool-etcd` is restarted too. Nothing says so.

**Cause.** `blockpool etcd run` now looks new certificates up on the array, at the path that it read when it started. `registers::read_array` drops the error.

**Open.** The script of this name shows it.
