# reopen-of-all-skips-waiting-disks

**Found** by a model that tested the site's procedures. After a power cut and a failure of the array, `disk reopen --all` succeeded and left waiting disks as they were.

**Cause.** It chose disks by their reported trouble, and a host's last failure with the array hid the loss of the holders.

**Fix.** It takes every disk none of whose holders is a member, and the survey decides. If the array is too slow to show a disk's head, the command names that disk and fails.

**Test.** The script of this name.

**Cost.** None.
