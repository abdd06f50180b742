# A refused reopen removes the saved files of an array that has gone back

**How it showed.** Daemons save writes as they are stopped without etcd, and a backup with hard links is made then. The cluster works on. Later the array is brought back from the backup, and etcd is kept at first.
`disk reopen` refuses, and says that the redo log is old. But it has removed the saved files. The operator empties etcd and recovers, as the guide says, and the disk lacks 128 KiB of flushed writes that the backup had.
Without that reopen it has them. Found by a tester of [the fix of the advice about such files](reopen-advises-removing-sound-file.md).

**Promise.** P14 and P15.

**Cause.** `reopen` calls `tidy_saved_logs` whatever its outcome. `spent_files` takes a file for spent if no record relies on it, although the records are newer than the array, whose redo log no longer has those writes.
By the code, `disk delete` of another disk does the same, and so it goes for a disk's saved log.

**Fix.** A reopen and a delete keep a spent file if it can't be read, or if one of its disks has no redo log or one that ends before the record's mark. A drain of all disks tidies as before, since it fails on such an array.

**Cost.** While spent files exist, those commands read their disks' redo logs, for up to 10 s. If that is not enough, the files stay until the next drain of all disks.

**Test.** `regressions/without_etcd/tidy-removes-backups-saved-file`.
