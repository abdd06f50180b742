# cloned-owner-takes-rescue-vms-volume

**Found** by a model, as what [an earlier fix](stopped-vms-clone-takes-running-volume.md) has left. A Proxmox rescue VM runs on the volume of a stopped VM on another node.
The stopped VM is cloned while the rescue VM's daemon restarts. That task takes the volume, and the rescue VM hangs (P74).

**Cause.** `activate` (proxmox/activation.rs) goes ahead on silence on the node of the VM that the volume is named after, since HA may have moved that VM there from a dead node.

**Open.** The script of this name shows it. No fix was built. The missing fact is whether a VM of the silent node still has the volume in its configuration, and the plug-in reads only its own node's.
Refusing on every silence would stop the backups and clones of a VM that HA has moved.
