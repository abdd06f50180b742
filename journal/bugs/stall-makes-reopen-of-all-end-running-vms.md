# stall-makes-reopen-of-all-end-running-vms

**Found** by a model that tested large sites. The array stood still for 4 s while `disk reopen --all` looked at the disks. It reopened 101 that had lost nothing, which ended their VMs' attachments.

**Cause.** After one slow answer the listing took "can't tell" for "has no rescue file". The reopen went by that, although its own survey had found the rescue.

**Fix.** The listing shows such a disk as `recovering`, and not as `waiting`. A reopen leaves a disk alone whose survey finds a whole rescue and no damage.

**Test.** The script of this name.

**Cost.** While this machine's mount hangs, a disk that has really lost its holders may be listed as `recovering`.
