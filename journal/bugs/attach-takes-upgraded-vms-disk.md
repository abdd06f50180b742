# attach-takes-upgraded-vms-disk

**Found** by a model, as a lead in the code, and shown by the model that fixed it. An idle VM runs through the upgrade from the preview. `disk attach`, a plug and Proxmox can then take its disk.

**Cause.** The preview noted no processes, so its tokens' users were unknown, and a start goes ahead on that.

**Fix.** The first daemon with notes looks for QEMUs that have its socket and a token's export on their command lines, and notes them. A plug judges the disk as a boot does.
Refusing all unknown tokens would have kept Proxmox from starting VMs whose volumes it had left active.

**Test.** The script of this name.

**Cost.** One pass over the host's processes, once.
