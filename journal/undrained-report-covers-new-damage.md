# A report of damage that was put right covers new damage until the next drain (open)

**How it shows.** A drain tells of an old copy of a redo log. That is put right, and the disk is served, but not drained. Later a still older copy turns up, and the first reopen goes back to it, although no command has told of that one (R28).

**Found by** the author of [the fix that ends such a report with a drain](stale-report-covers-new-damage.md), as what it leaves.

**Cause.** The note in etcd has only the kind of damage and the disk's last reopen. Only a drain, a reopen or a removal ends it.

**The fix to try.** Make the record's logged mark part of the note, or have an owner that finds the disk sound again delete it. The mark may move between a report and its reopen, which would then be refused again, and it doesn't move
if nothing is written. Neither has been tried.

**Test.** `known_issues/undrained-report-covers-new-damage` is expected to fail.
