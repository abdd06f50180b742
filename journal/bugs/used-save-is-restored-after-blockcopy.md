# used-save-is-restored-after-blockcopy

**Found** by a model, as a tester. A VM is restored, moves to another disk by `virsh blockcopy`, writes, and crashes. The used save file is restored again, on the former disk, and the guest lacks those writes.
P177 says that a file is restored only once.

**Cause.** `for_restore` in libvirt/admission.rs asks only whether the save's own disks have been written. Nothing closes the resumption when the VM gets another disk.

**Fix.** The host notes on which disks the VM was restored. Once the VM has any other writable disk, the watcher voids the note of the restore in etcd and removes it from the array, without which no used save is given back. The VM's end does so too, if its XML has such a disk.

**Test.** The script of this name, and `a_used_save_stays_refused_if_its_guest_has_got_another_disk`.

**Cost.** None is known. libvirt calls no hook for a new disk, so a host that dies before its watcher has reached both still leaves the note.
