# hibernated-proxmox-vm-resumes-on-older-disk

**Found** by a model that tested the managers.

**How it showed.** A hibernated Proxmox VM was resumed with no word, on a disk that a reopen had taken back or a tool had written.

**Cause.** Every start was a plain attach. Proxmox keeps nothing of ours with the saved memory, so there was no token to resume after.

**Fix.** The head tells instead (`proxmox/hibernation.rs`). A hibernated VM's volume is attached only if its last writer is still that VM, and then with `Resume`, so that nobody gets in between. That is so in three cases:

- The plug-in's own attachment is still current, since Proxmox need not deactivate such a VM's volumes.
- The deactivation has left a memory's name, which has a fixed upper half. A wholly fixed name would have repeated a pinned name below floor 2.
- 0.4.0 has marked the disk as saved, and no write is known since. This release also marks it as used, which tells the two apart.

A record on the node was rejected, since it goes stale when the VM's configuration moves.

**Later.** A model that tested the fix found two false refusals.

- An owed deactivation renamed the last writer between the look at the head and the resume. An activation now takes that step first. If it takes over 5 s, or another node owes it, the two can still meet, and a second start works. The test is `resume-meets-owed-deactivation`.
- A VM that moved offline before any deactivation left no memory's name. A node that has no VM with the volume now goes by the other nodes' configurations. It does so at an activation too, or a task there would hide another writer. The test is `hibernated-vm-resumes-after-move`.

**What is left.** A write through Proxmox's own activation passes for the VM's. For a VM that 0.4.0 has hibernated, a reopen is noticed, but a tool may not be. Real Proxmox was not run.

**Cost.** As with `--after`, a tool that has attached the disk counts even if it only read. So does a `disk detach` by hand of a volume that was never deactivated.

**Test.** The script of this name, and in CI `a_hibernated_vm_resumes_only_if_…`.
