# revert-resumes-on-changed-shared-disk

**Found** by a model, as a tester. `virsh snapshot-revert` to an internal snapshot resumes the memory although a read-only disk has had a rollout since. The guest reads on in the new content, over what it has cached of the old.
libvirt.md promises the refusal only for save files, but its reason is the same, and P64 allows a reader no mix.

**Cause.** `prepare` (libvirt/arrival.rs) judges a revert as a boot, and nothing notes the versions of the plain names at a snapshot.

**Fix.** The stamp names the version that each read-only disk had when the VM got it, and a snapshot keeps the stamp. `prepare` refuses a revert if one differs.
The watcher adds a disk that is plugged in later, such as a CD, and keeps the serial number. A new one would spoil XML that was just dumped for `virsh save --xml`.

**Test.** The script of this name, and `a_revert_notices_that_a_read_only_disk_has_changed`.

**Cost.** libvirt calls no hook for a snapshot, so the versions are those of the VM's arrival. A revert is therefore also refused if the disk changed under the running VM before the snapshot.
libvirt ends a running VM before it calls the hook, so that VM is off after the refusal. A `virsh create` from the snapshot's XML is refused too, since it looks the same until QEMU has reverted the disks.
The message says how to overrule the refusal. Snapshots from earlier versions name no versions, and are not judged.
