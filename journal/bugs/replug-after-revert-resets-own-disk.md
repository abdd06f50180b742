# replug-after-revert-resets-own-disk

**Found** by a model, as a tester. A VM has an auto-reset disk unplugged, gets an internal snapshot, is reverted to it, and gets the disk back by `libvirt plug`. That resets the disk. Without the revert it is kept.
libvirt.md says that `libvirt plug` gives a disk back as the VM has left it, and that a revert keeps an auto-reset disk.

**Cause.** `arrive` in libvirt/arrival.rs notes unplugged disks only for a restore or a migration. A revert drops their tokens from the ledger, although the snapshot's stamp has them.

**Fix.** A revert notes as unplugged the disks that the snapshot's stamp names and its XML lacks. `started` drops that note if it was a boot after all.

**Test.** The script of this name, and `an_unplugged_disk_stays_its_vms_own_through_a_revert_but_not_a_boot_that_looks_like_one`.

**Cost.** None is known.
