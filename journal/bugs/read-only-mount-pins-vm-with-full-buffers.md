# read-only-mount-pins-vm-with-full-buffers

**Found** by a model, as a tester. A host's mount has become read-only, and its guest writes until the buffers are full. QEMU's migration then waits until that host can write again. This breaks P98.

**Cause.** `next_resignation` sees an heir only for `Path::Lost`, and doesn't look at `read_only_until`.

**Open,** and untried. The script of this name shows it.
