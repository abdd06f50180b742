# A restore passed over daemons' files in a backup that had been recovered

**How it showed.** A backup without `.blockpool` is made amid an unfinished `recover`. It is later put in the array's place, and `array init` and `recover` show that it is only a snapshot. A disk that is restored from it then
lacks the writes that the daemons had saved, without a word. From the untouched backup it has them. Found by a tester of [the fix that reads those files](restore-skips-daemons-files.md).

**Promise.** P14.

**Cause.** `restore_saved::pending` takes any other cluster's marker as a sign that the files have been merged. This one is new, and has replaced none of theirs.

**Fix.** Pass over a file only if the folder shows that its cluster's marker has a successor.

**Cost.** None.

**Test.** `regressions/without_etcd/recovered-backup-hides-daemons-files`.
