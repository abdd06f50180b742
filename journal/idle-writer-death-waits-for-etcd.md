# A session that has ended unnoticed stops a host's guests in a later outage of etcd (open)

**How it shows.** A host's writer process dies while its guests are idle, and while etcd works. `status` is OK. Later etcd stops. The guest's first writes are answered and can't be logged, and the next wait until etcd is back.
A restart of the stand-in array does the same. A new mount doesn't.

**Found by** a tester of [the fix that makes such writes wait](failed-write-stops-logging-without-etcd.md). Before it they were all answered, and by that page not logged.

**Promise.** P44: while etcd is down, disks in use go on. Only one thing is broken at a time here.

**Cause.** A host learns of the end of its session only from the next write or flush, however much later that is.

**The fix to try.** Tell the log when the writer process ends, so that it calls `Session::give_up` at once.

**Test.** `known_issues/idle-writer-death-waits-for-etcd`.
