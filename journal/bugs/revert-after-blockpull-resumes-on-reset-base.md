# A revert resumed its memory on a base that had been reset

- **Found by** a model that tested the managers.
- **How it showed.** After `virsh blockpull` and a shutdown, the hook reset the disk. A revert to an external snapshot then read the image in place of the guest's work.
- **Cause.** Nothing judged a disk under an overlay at a revert.
- **Fix.** A token that isn't written with inherits a part of the disk's version, and a revert compares that with its stamp's. See [the decision](../a-disks-version.md).
- **Test.** `crates/lab/tests/regressions/libvirt/revert-after-blockpull-resumes-on-reset-base`, and `end_to_end/libvirt_hook/pins.rs`.
- **Cost.** It holds for VMs that have started at floor 2. A reset counts as a change even if the bytes are the same.
