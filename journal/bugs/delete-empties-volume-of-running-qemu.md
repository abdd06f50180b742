# delete-empties-volume-of-running-qemu

Found by a model, as tester plain.

**How it showed.** A VM is started on its raw file after that was adopted. blockpool lists the disk as unused, and `disk delete` empties the file under the running guest.

**Cause.** A delete never looked at QEMU's lock on the volume, and truncated the file.

**Fix.** It takes that lock before the last head, also without etcd, and refuses if a QEMU reads or writes the file.

**Test.** [The script](../../crates/lab/tests/regressions/in_use/delete-empties-volume-of-running-qemu).

**Cost.** One open of the volume for each delete of a plain disk.
