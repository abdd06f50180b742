# reader-reconnects-across-revert

**Found** by a model, as tester newcore. A disk is reverted under a QEMU that reads it, and the reader's daemon is restarted. QEMU reconnects, and reads on from the other content with no error.

**Cause.** `Premise::Broken` belongs to one connection, which is kept open so that QEMU doesn't connect again. A restart ends it all the same.
The user's `Note` (crates/daemon/src/users/notebook.rs) outlives the daemon, but has only the disk, the token and the size. So the new connection takes the new `content_since`.

**Open.** The script of this name shows it.
