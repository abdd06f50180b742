# parallel-copy-of-grown-disk-is-short

**Found** by a model, as a tester, in the record of a load. An `nbdcopy` began on a host that was cut off for 10 s. It succeeded with the disk's old size, and lacked acknowledged writes beyond that. This breaks P4, P10 and P66.
In direct trials all 72 runs of `nbdcopy` failed with an error instead. So the script has a client that takes the size from its first connection and reads through its second, which gave a short copy in both runs.

**Cause.** The first connection gets the size that the host remembers, and only its own requests would fail. The first guess blamed `size_known_to`, but that counts only connections that were cut.

**Fix.** That of [reader-is-offered-stale-size](reader-is-offered-stale-size.md): without etcd a reader gets no guessed size.

**Test.** The script of this name.

**Cost.** The same.
