# running-daemon-blesses-older-array

**Found** by a model, as tester admin. If the array goes back under running daemons while etcd is lost, they mark the older copy as current. `recover` then takes it with no --allow-older, and closed disks silently lose drained writes.

**Cause,** at 3bd29fad. A daemon left a new trace without looking whether the array still had its last one.

**Fix.** After its first trace, a daemon leaves another only on an array that has the last.

**Test.** The script `running-daemon-blesses-older-array`.

**Cost.** One more listing a minute for each host. If the array has gone back under a daemon, `recover` there needs `--allow-older` until that daemon has been restarted.
