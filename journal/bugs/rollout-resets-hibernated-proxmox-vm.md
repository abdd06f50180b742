# rollout-resets-hibernated-proxmox-vm

**Found** by a model, as a tester. A rollout without `--force` resets the disk of a hibernated Proxmox VM. Nothing then keeps its memory from being resumed on that disk.
operations.md says that a clone which a saved VM needs counts as attached. The script uses the tests' stand-in for Proxmox, whose QEMU has no guest and saves no memory.

**Cause.** `try_to_end` (proxmox/activation.rs) sets no mark `saved`, although the VM's configuration has `vmstate` by then. Nor does a start check the last writer.

**Fix.** A deactivation sets the mark if a VM that has the volume as a drive has `vmstate`, and clears it otherwise. [A later fix](hibernated-proxmox-vm-resumes-on-older-disk.md) checks the last writer at the resume.

**Test.** The script of this name, and `a_volume_is_kept_while_its_vm_is_hibernated_and_no_longer`.

**Cost.** If the saved memory is removed, the mark stays until the VM has next run. Real Proxmox was not run.
