# cloned-owner-takes-rescue-vms-volume

**Found** by a model, as what [an earlier fix](stopped-vms-clone-takes-running-volume.md) has left. A Proxmox rescue VM runs on the volume of a stopped VM on another node.
The stopped VM is cloned while the rescue VM's daemon restarts. That task takes the volume, and the rescue VM hangs (P74).

**Cause.** `activate` (proxmox/activation.rs) goes ahead on silence on the node of the VM that the volume is named after, since HA may have moved that VM there from a dead node.

**Fix.** The missing fact was whether a VM of another node has the volume as a drive, and /etc/pve/nodes has that on every node. If one does, the task goes ahead only once the volume is known to be unused.
Refusing on every silence would have stopped the backups and clones of a VM that HA has moved.

**Test.** The script of this name. Its stand-in for Proxmox had no /etc/pve/nodes, and got one.
