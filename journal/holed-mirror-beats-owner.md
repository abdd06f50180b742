# A replaced peer's mirror with a hole was chosen in the place of the owner's saved log

**How it showed.** A peer is paused, and is sent two writes, the first by a fingerprint that it lacks. The owner replaces it. The new peer takes only the first write, which is acknowledged, and dies. etcd is lost, and the owner
can't log, since its writer process has died. The first peer goes on. `recover --abandon-hosts` names one host and says that no write is lost, but the acknowledged write is, although its owner has saved it.
Found by a tester of [the fix that caused it](stale-saved-file-beats-mirror.md). Before that fix the write was kept.

**Promise.** [The guide](../docs/recovery.md): `--abandon-hosts` loses no acknowledged write if it names at most N hosts.

**Cause.** `saved::choose` takes mirrors *instead of* the owner's log if their last version is higher. But a mirror takes appends with holes (`SendWhole`, `NoRoom`, a lost message), and one that is no longer used never gets those filled.
So it can have a later write, and lack one that was committed in the next segment. `merge_daemons_logs` in `restore_saved.rs` has long dropped the owner's log in the same way.

**Fix** (R27). Merge those mirrors with the owner's log. They are of one epoch, so versions decide. `recover` adds them only if the owner has gone back to work.

**Cost.** One more log is read.

**Test.** `regressions/without_etcd/holed-mirror-beats-owner` and `restore-takes-holed-mirror`.
