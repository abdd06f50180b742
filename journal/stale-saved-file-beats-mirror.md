# A dead owner's outdated saved file beat its peer's newer mirror

**How it showed.** `recover` is paused just before its request to end. The old etcd comes back, and the owner goes back to work, but the array fails to remove its saved file. A guest writes and flushes. That etcd goes again,
and the owner crashes. Its peer saves those writes, yet after `recover --abandon-hosts` they are lost. If the removal works, they are kept. In both cases the command says that writes which were only in memory are lost.
A review suspected it, and a tester of the recovery reproduced it.

**Promise.** [The guide](../docs/recovery.md): `--abandon-hosts` loses no acknowledged write if it names at most N hosts.

**Cause.** `Saver::run` ignores a failed removal and never repeats it, and the file still counts, since its stop is the one that is ended. `saved::choose` puts an owner's log after all mirrors of its epoch, whatever their `last`.

**Fix** (R27). A daemon answers that it has etcd before it takes clients again. While that answer stands, the mirrors that reach beyond its saved log are merged with it.

**A first form** chose such mirrors in the place of any owner's log. That [lost an acknowledged write](holed-mirror-beats-owner.md), and failed seeds 2489, 6916 and 7276 of the simulator.

**Cost.** One more listing in `recover`.

**Test.** `regressions/without_etcd/stale-saved-file-beats-mirror`, and `an_outdated_owners_log_counts_…` in `log/src/safety/saved`.
