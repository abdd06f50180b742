# recovery-killed-at-marker-forgets-daemons

**Found** by a model that read the fix of [restarted-recovery-forgets-paused-daemons](restarted-recovery-forgets-paused-daemons.md). `recover` is killed just after it has replaced the marker, and etcd is emptied again. The next run knows of no silent daemon, and the reopen gives up their acknowledged writes.

**Cause.** Replacing the marker and signing the old daemons in to the new cluster are two steps, and only etcd's claim linked the two clusters between them.

**Fix.** Before it replaces the marker, a run notes on the array whose heir the new cluster is. It removes that notice once the daemons are signed in. A run that finds one for the marker's cluster signs them in first.

**Test.** The script of this name.

**Cost.** Two small changes and a few listings on the array for each recovery.
