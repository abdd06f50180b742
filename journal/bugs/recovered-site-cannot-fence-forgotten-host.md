# recovered-site-cannot-fence-forgotten-host

**Found** by a model, as tester admin. A dead host was forgotten before it was fenced, and etcd was then recovered. `fence` said that there was no such host, so its plain disks could never be drained.

**Cause.** `fence` demanded an entry in etcd, and `recover` makes none for a forgotten host.

**Fix.** Sessions of that name on the array are enough.

**Test.** The script of this name.

**Cost.** None.
