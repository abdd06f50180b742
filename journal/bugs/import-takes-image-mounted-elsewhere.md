# import-takes-image-mounted-elsewhere

**Found** by a model, as a tester.

**How it showed.** An image was imported while it was mounted for writing in another mount namespace, or by another name. A file that had just been copied into it was empty.

**Cause.** The command read only its own table of mounts, and knew a loop device's file only by the text of its path.

**Fix.** It reads the mounts of every namespace that has a process. A loop device is asked for the device and inode of its file. That question hangs with the file's mount, so it goes only to devices whose size fits, from a thread, and for at most 10 s. Devices that are stacked on a loop device, as by `kpartx` or LVM, count too, and so does Btrfs. No test has those two.

An exclusive open of the device would also show a mount that no process sees. But it can't tell one that only reads, which must be allowed.

**Later.** A model that tested the fix found that a loop device on a loop device was missed, since Linux doesn't list it as a holder. It is now found by the name of its device. The test is `import-takes-image-under-two-loops`.

**What is left.** A mount that has been detached lazily, or whose namespace has no process, is not seen. Nor is a file that has been resized since it was mounted by another name.

**Test.** The script of this name, and in CI `discarding/import-takes-image-mounted-by-other-name`.
