# array-without-inodes-shows-ok

**Found** by a model, as a tester. The array has no inode left, and `disk create` fails with "No space left on device". `status` says OK until a guest's writes can't be logged.

That breaks P52, and power-cuts.md, by which `status` warns long before the array is full.

**Cause.** `Room` has only bytes. `upgrade` alone looks at `f_favail`.

**Fix.** Hosts report the free inodes beside the free bytes, and `status` judges both by the same shares. The metrics still have only bytes. The script of this name failed before.
