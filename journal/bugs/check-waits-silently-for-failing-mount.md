# check-waits-silently-for-failing-mount

**Found** by a model, as a tester, by running each command on a failing array.

**How it shows.** The mount of the operator's machine answers with errors, or its mount point is bare. `disk check` and `disk export` print nothing and don't end, while other commands say at once what is wrong. If only the disk's folder fails, these two do so too.

**Promise.** P193: commands give up after 30 s of a full or failing array.

**Cause.** By reading: both open the folder through `Array::folder`, which repeats a request that has failed with `Unreachable` or `NoMarker` without a limit, as a daemon needs. They don't first look whether the array can be reached.

**Fix.** They first probe the array, as other commands do. One that fails in the middle of their reading is still outwaited.

**Cost.** One more request.

**Test.** The script of this name, which failed before.
