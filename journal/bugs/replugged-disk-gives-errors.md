# replugged-disk-gives-errors

**Found** by a model, as tester newvms. After a daemon's orderly restart, a read-only disk is unplugged from its VM, reset to a newer image, and plugged in again. Every read of it fails, until it is unplugged once more.

**Cause.** QEMU closes the idle disk without connecting again, so the daemon sees no hang-up. `outdated_reading` (daemon/src/users/mod.rs) takes the new open for a reconnect. `Users::plug` would end the note, but nothing calls it for a plain name.

**Fix.** libvirt has the missing fact. It stores a running VM's XML after each change, and a disk that is being plugged in is not there until QEMU has opened it.
So the daemon drops a reader's note if that VM's XML lacks the export. A word from the watcher was rejected: it could come after the plug, and a VM with only plain names has no watcher.

**Test.** The script of this name.

**Cost.** The daemon reads a file of libvirt's. A QEMU without libvirt, or one whose command line or monitor has been used past libvirt, still gets errors until its second plug.
