# A dead owner's outdated saved file beat its peer's newer mirror

**How it showed.** `recover` is paused just before its request to end. The old etcd comes back, and the owner goes back to work, but the array fails to remove its saved file. A guest writes and flushes. That etcd goes again,
and the owner crashes. Its peer saves those writes, yet after `recover --abandon-hosts` they are lost. If the removal works, they are kept. In both cases the command says that writes which were only in memory are lost.
A review suspected it, and a tester of the recovery reproduced it.

**Promise.** [The guide](../docs/recovery.md): `--abandon-hosts` loses no acknowledged write if it names at most N hosts.

**Cause.** `Saver::run` ignores a failed removal and never repeats it, and the file still counts, since its stop is the one that is ended. `saved::choose` puts an owner's log after all mirrors of its epoch, whatever their `last`.

**Fix** (R27). If the mirrors of the owner's epoch, from a whole one on, reach beyond its log, they are chosen, as they would be after its crash.

**Cost.** A write that the owner had sent to its peers and not yet answered is now kept by `recover`, as it is by a failover.

**Test.** `known_issues/stale-saved-file-beats-mirror`, and `an_owners_log_counts_unless_…` in `log/src/safety/saved`.
