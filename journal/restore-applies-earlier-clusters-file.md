# A restore put an earlier cluster's given-up writes over newer ones

**How it showed.** The power is cut when the daemons have saved their logs for a `recover`, so the next run gives those writes up. That run has `--accept-data-loss`, and is killed while it tidies up, when the cluster
works already. A guest writes and flushes durably, and the disk is restored from a copy without `.blockpool`. The restore succeeds without a word, and has the given-up write in the place of the flushed one.
[An earlier fix](restore-skips-daemons-files.md) caused it. Found by a tester of that fix.

**Promise.** P24.

**Cause.** Without a marker, `restore_saved::pending` takes the daemons' files of any cluster, and compares their versions with the chain's end. But the next cluster uses the versions of given-up writes again.

**Fix.** `recover` removes those files before it finishes, and so before any guest writes.

A file that it failed to remove [did the same](unremoved-file-spoils-restore.md).

**Cost.** None.

**Test.** `known_issues/restore-applies-earlier-clusters-file`.
