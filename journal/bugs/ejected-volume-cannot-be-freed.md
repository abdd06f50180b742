# ejected-volume-cannot-be-freed

**Found** by a model, as tester guests. After a daemon's restart, a read-only volume that was removed from its running Proxmox VM can't be freed.

**Cause.** QEMU closes it with no request, so the daemon still awaited that process.

**Fix.** A free first asks the QEMUs that hold the token, and detaches it if all have closed the volume.

**Test.** The script of this name.

**Cost.** None is known.
