# The guide's check passed a half-released disk

**How it showed.** The array filled up during a linked clone's release. The check in "Taking blockpool out" ended with `true`, and the VM was pointed at a file without its image's blocks.

**Cause.** It counted the list of disks, which leaves out a name that is claimed.

**Fix.** It asks `status` for images, disks and claimed names.

**Test.** `guide::running_vms::blockpool_is_not_taken_out_beside_a_disk_that_is_half_released`, which reads the check from the page.

**Cost.** None. Only the guide has changed.
