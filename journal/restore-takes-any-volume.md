# A restore took any volume that was large enough

**How it showed.** `disk restore --volume` exited 0 with a linked clone's volume of another size, and with an older copy of the disk's own.

**Cause.** Only the least size was checked.

**Fix.** A volume without the disk's hidden name must have the exact size, or for a linked clone its own label, which now names the clone. `--volume` may not name another volume of the snapshot or the live LUN, nor stand in for a file that the snapshot has (R33). `--trust-files` overrides all but another's label.

**Test.** `restoring::a_disk_is_not_restored_from_a_volume_that_is_not_its_own`, and one more line in `a_link_in_a_snapshot_…`.

**Cost.** A volume that had grown, or a LUN that is restored from as it is, needs the option.

**What is left.** An older copy that lies in the snapshot under the disk's name passed all of this. That has [its own page](restore-takes-older-volume.md).
