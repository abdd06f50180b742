# new-mount-point-stops-join

**Found** by a model, as tester newsite. After `array.directory` has been changed and the daemons restarted, no host can join until `blockpool-etcd` is restarted too. Nothing says so.

**Cause.** `blockpool etcd run` now looks new certificates up on the array, at the path that it read when it started. `registers::read_array` drops the error.

**Fix.** The service reads the array's path from the configuration anew for each unknown certificate. Its scout, which finds etcd through the array, had the same mistake.
Restarting the service when the path changes would have been shorter, but an edit on all hosts at once would then stop etcd.

**Test.** The script of this name.

**Cost.** One read of the configuration every 5 s.
