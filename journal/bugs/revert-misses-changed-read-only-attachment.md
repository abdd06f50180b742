# A revert missed the change of a read-only attachment

- **Found by** a model that tested the managers.
- **How it showed.** A VM with `DISK@NAME` and `<readonly/>` was reverted after that disk's update, and its guest read both contents.
- **Cause.** A revert compared only the disks that the VM reads by plain or pinned names.
- **Fix.** As for [a disk under an overlay](revert-after-blockpull-resumes-on-reset-base.md).
- **Test.** `crates/lab/tests/regressions/libvirt/revert-misses-changed-read-only-attachment`, and `end_to_end/libvirt_hook/pins.rs`.
- **Cost.** It holds for VMs that have started at floor 2.
