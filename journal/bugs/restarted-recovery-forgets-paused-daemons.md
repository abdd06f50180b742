# restarted-recovery-forgets-paused-daemons

**Found** by a model, as tester admin. If `recover` is interrupted and the operator begins again by emptying etcd, silent daemons are lost sight of. The advised reopen then gives up their acknowledged writes.

**Cause,** at 3bd29fad. `recover` signed the silent daemons in to the new cluster only long after it had replaced the marker.

**Fix.** It does so before it reads any manifest or waits for anyone. A run that is killed in the moment between those two steps, with etcd emptied again afterwards, still loses sight of them. Signing them in first would leave a run that loses the race for the marker with a cluster that looks alive, which `array init` goes by.

**Test.** The script `restarted-recovery-forgets-paused-daemons`.

**Cost.** None.
