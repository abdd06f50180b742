# A LUN's hung redo log kept `recover` from ending

**How it showed.** Reads of one drained LUN's redo log hung, and etcd was lost. `recover` said nothing and had not ended after 50 s, so every disk stayed down. If those reads fail it ends at once.
Before [every LUN was held back](running-daemon-vouches-for-old-folder.md) it ended too, as long as a daemon answered. Found by a tester of that fix.

**Promise.** P48, and as for a hung manifest: one file costs only its own disk.

**Cause.** `is_all_applied` in `recover/luns.rs` reads the redo log with no limit.

**Fix.** Give up as for a manifest, once the array has gone on answering for 15 s, and hold that LUN back.

**Test.** `regressions/without_etcd/hung-lun-log-blocks-recover`.

**Cost.** 15 s for each such LUN.
