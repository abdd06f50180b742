# A new mount was never found while the old one hung

**How it showed.** The array was mounted anew in the place of a mount that hung for good. The host went on saying that the array was silent.

**Cause.** Only one probe runs at a time, and that one waited in the old mount.

**Fix.** A probe begins again when the mounts at the array's path or above it change. Other mounts don't count, or each container that starts during a hang
would strand another thread.

**Test.** `mounts::a_new_mount_is_found_while_the_old_one_hangs`.

**Cost.** The mount table is read once more for each probe, and twice a second while one waits.

**What is left.** Requests that hang in the old mount stay there. If the path is a link, a new target for the link is not noticed during a hang.
