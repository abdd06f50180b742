# array-stays-doubted-after-wrong-mount

**Found** by a model that tested the fix of [a doubted directory](../a-doubted-directory.md), which had caused it.

**How it shows.** A host is away, the others' mounts fail, and they get a copy by mistake before the array. The array stays doubted.

**Cause.** A doubt passed on to any directory that lacked the comparison's file, which a failed mount had never taken. 0.4.0 held only its writes back for that.

**Fix.** In that case the array is known by its marker's inode and birth time.

**Test.** `regressions/going_back/array-stays-doubted-after-wrong-mount`.
