# A refused connection counted as a host without clients

**How it showed.** A firewall rejected the operator's machine. `image delete` destroyed the base of a VM that ran on that host.

**Cause.** `Contacts::withdraw` took a refusal for a daemon that had ended. Deleting and releasing, of disks and of images, all ask through it.

**Fix.** A refusal is no answer (R33). Excepting hosts that are no members was rejected: one may be cut off from etcd too, and the VMs of a stopped daemon wait to reconnect. A release now waits as long as a delete for a dead member's lease to lapse.

**Test.** `in_and_out::a_member_whose_port_refuses_…`. `an_image_is_not_deleted_behind_a_host_that_is_cut_off` demanded the old behaviour for a killed daemon, and now demands the refusal.

**Cost.** An image can't be removed while a host is down, until that is back or forgotten. Removing a disk waits about 3 s after a daemon's death.

**What is left.** A disk is still removed without the answer of a host that is no member. Its record and [its name](running-vm-gets-next-disk.md) guard it.

**The crowd's torture** relied on the bug: its extra members have no daemon, so no image could be deleted any more. They now answer that they have no clients (`torture/cells.rs`).
