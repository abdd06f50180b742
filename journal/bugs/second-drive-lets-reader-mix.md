# second-drive-lets-reader-mix

**Found** by a model, as a tester. A QEMU has two read-only drives on one disk, and closes one after a daemon's orderly restart. If the disk is then reset, the other reads on in the new content with no error.
That breaks P64.

**Cause.** A process has one note for each export. One connection's goodbye clears `is_awaited` for all of them (`Drop for Visit` in daemon/src/users/mod.rs).

**Open.** The script of this name shows it.
