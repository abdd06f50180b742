# export-outwaits-mount-that-fails-midway

**Found** by a model, as a tester. The mount of the operator's machine begins to fail during a `disk export`. The command says nothing and doesn't end, so a nightly backup stands still with no error.

That breaks P193. The page of [check-waits-silently-for-failing-mount](check-waits-silently-for-failing-mount.md) admits it, and the known issues didn't.

**Cause.** The array is probed only once, at the start. `Array::folder` repeats later requests without a limit.

**Open,** and untried. The script of this name shows it.

Its script depends on which request meets the fault: in one run on a busy machine the export gave up at once.
