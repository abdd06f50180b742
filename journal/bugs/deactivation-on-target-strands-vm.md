# deactivation-on-target-strands-vm

Found by a model, as tester managers.

**How it showed.** If another task activates and deactivates a volume on a Proxmox migration's target, the migration still succeeds, and the VM ends up without its disk.

**Cause.** A deactivation looked for running VMs only among the node's configurations, and a target has none yet.

**Fix.** It also reads the daemon's notes. If another process holds the token, a background process ends that once it is unused.

**Test.** [The script](../../crates/lab/tests/regressions/in_use/deactivation-on-target-strands-vm).

**Cost.** A failed target's token ends up to a second after its QEMU, and no longer before.
