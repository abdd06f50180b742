# restart-forgets-damaged-disk

**Found** by a model that tested the operator's commands. A closed disk's folder had gone back. After a restart of the daemon that had found that, `status` was healthy, and the VM still couldn't start.

**Cause.** The finding was only in that daemon's memory, and no host looks at a closed disk unasked.

**Fix.** A daemon lists such disks in a file on its own disk, every 2 s and when it stops. The next daemon looks each up again, and so finds it damaged or mended.
Having `status` read every closed disk's head would need no file, but costs thousands of requests each time and raises no alert.

**What is left.** While that host is off, nobody reports the disk. A daemon that is killed within 2 s of the finding forgets it.

**Test.** The script of this name, in `regressions/troubles`.
