# read-only-remount-stops-backups

**Found** by a model that tested the fix of [a doubted directory](../a-doubted-directory.md), which had caused it.

**How it shows.** The array itself is mounted anew, read-only. Reads of closed disks hang.

**Cause.** A new directory confirmed no head before its trial, and a read-only one can have none.

**Fix.** One that is not doubted, and takes no file, confirms heads as a full one does.

**Test.** `regressions/going_back/read-only-remount-stops-backups`.
