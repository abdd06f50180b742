# other-vms-snapshot-drops-handover

**Found** by a model, as tester guests. The target's /etc/pve is away for a moment during a Proxmox migration. If a snapshot of another VM on the source names the volume, nothing hands it over.

**Cause.** The target's process ended at its first failed listing, and the source only detaches such a volume.

**Fix.** That process tries again. That alone failed once under load, probably because the source's detach came first. So the source now hands over a volume that only a snapshot names.

**Test.** The script of this name.

**Cost.** None is known.
