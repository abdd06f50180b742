# restore-steps-leave-disk-readable

**Found** by a model, as a tester. The manual's steps for restoring a qcow2 backup leave a copy of the whole disk in the array's folder with mode 644. Unless that folder is closed by hand, every user of every host can read it.

That breaks security.md, Who is trusted: another user of a hypervisor gets nothing.

**Cause.** The steps of snapshots.md let qemu-img make the file with the usual umask, and `disk adopt` keeps its mode when it sets it aside. The backups themselves get that mode too, and a plain disk's adopted volume keeps it.

**Fix.** The steps for backups and restores set a umask. A file that the operator makes in another way keeps the mode that they gave it.

**Cost.** The shell keeps that umask.

**Test.** The script of this name.
