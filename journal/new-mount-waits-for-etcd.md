# A host whose array is mounted anew waits for etcd

**How it shows.** etcd is down, a host's array is mounted anew, and that host's guests wait until etcd is back. Nothing is lost, and `recover` saves their writes.

**Why.** The new mount may be a copy that has every note and batch, and lacks blocks that the owner has applied. Only a takeover finds that out (R25), and it begins with a swap. Until then nothing
that is read there can be served. Nor can anything be logged through a session that etcd hasn't recorded (R12).

The owner could go on acknowledging writes into memory. That was not done: the guest would still hang at its first read that misses the cache, and a power cut would lose all those writes, however old.

**What was changed.** While etcd doesn't answer, `status` says that such guests wait, and so do the documents. `new-mount-waits-for-etcd` is still expected to fail.

**Cost.** None. Only what `status` says has changed.
