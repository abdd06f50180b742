# A session that had ended unnoticed stopped a host's guests in a later outage of etcd

**How it showed.** A host's writer process died while its guests were idle, and while etcd worked. `status` was OK. Later etcd stopped. The guest's first writes were answered and couldn't be logged, and the next waited until etcd was back.

**Found by** a tester of [the fix that makes such writes wait](failed-write-stops-logging-without-etcd.md). Before it they were all answered, and by that page not logged.

**Promise.** P44: while etcd is down, disks in use go on. Only one thing is broken at a time here.

**Cause.** A host learned of the end of its session only from the next write or flush, however much later that was.

**Fix** (R12). At each tick the daemon tells the log if the writer process of its latest session has been killed or has failed. The session is then exchanged as soon as etcd answers, or at once if it has a write in doubt.

**Cost.** A writer that dies as soon as it starts is now started again and again, with the pauses of `renewal.rs`, also on an idle host.

**Limits.** A session that is fenced while its writer lives, or whose writer ends in good order for that reason, still shows only at the next write. So does a restart of the lab's stand-in array.

**Test.** `regressions/without_etcd/idle-writer-death-waits-for-etcd`.
