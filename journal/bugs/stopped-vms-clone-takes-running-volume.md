# stopped-vms-clone-takes-running-volume

**Found** by a model, as a tester. A stopped Proxmox VM on another node has a running VM's volume as a drive too. A task such as its clone takes that volume while the running VM's daemon restarts, and that guest hangs.
That breaks P74.

**Cause.** `activate` (proxmox/activation.rs) skips `ensure_known_unused` if any VM of its node names the volume, so the attach goes ahead on silence.

**Fix.** A task goes ahead on silence only on the node of the VM that the volume is named after. Proxmox moves a VM only from a node that is off.

**Test.** The script of this name.

**Cost.** Such a task is refused while the token's host is silent and not reported off. [The reverse case](cloned-owner-takes-rescue-vms-volume.md) is left: the rescue VM runs, and the volume's own stopped VM is cloned. That looks like a VM that HA has moved.
