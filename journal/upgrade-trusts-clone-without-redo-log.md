# A repeated upgrade trusted the bitmap of a left-out clone once its redo log was gone

**How it showed.** As in [the earlier bug](upgrade-trusts-left-out-clone.md), but the redo log that `recover` warns of, which has no writes, is removed. A repeated `upgrade` takes the clone without a word,
and its drained writes read as the image's content. Found by a tester of that fix.

**Promise.** P53 and P4.

**Cause.** That fix went by the redo log alone. The file's hidden name shows too that this version has had it, but `upgrade` didn't hear of that from `adopt_volume`.

**Fix.** The bitmap is not used if the file has another identity. The adoption now has two halves, and `upgrade` erases the bitmap between them, before that identity ends. So a run that is killed leaves either the identity or no bitmap.

**Cost.** Such a clone shares no cached blocks with its image. Nor does one whose `upgrade` was interrupted, if etcd was lost before it was repeated.

**What is left.** Nothing shows the clone's past if its hidden name is gone as well as its manifest, its redo log and etcd: `regressions/stored/upgrade-trusts-clone-without-a-past`.
An untried fix is to use no bitmap in a cluster that `recover` has made. The file that a replaced marker leaves can't show that, since `array init` replaces markers too.

**Test.** `known_issues/upgrade-trusts-clone-without-redo-log`.
