# array-of-another-user-admits-no-host

**Found** by a model, as tester newsite. If the array's folder belongs to another user and is closed to others, `init` succeeds, but no host can ever join.

**Cause,** in an earlier fix. `blockpool-etcd` had just begun to read the array, and its unit lacked the daemon's `CAP_DAC_OVERRIDE`.

**Fix.** The unit has it now.

**Test.** The script `array-of-another-user-admits-no-host`.

**Cost.** None.
