# mistaken-n-starts-first-after-recovery

**Found** by a model, as tester admin. After `recover`, the first daemon to start sets N. If its `replicas` is a mistake, all other hosts are refused.

**Cause,** at 3bd29fad. `recover` left N unset.

**Fix.** `recover` sets the N that the array has. It then changes only once each host that `recover` knows of has been started with another. If all daemons had stopped in order before, it knows of none, and the first one to start still decides.

**Test.** The script `mistaken-n-starts-first-after-recovery`.

**Cost.** None.
