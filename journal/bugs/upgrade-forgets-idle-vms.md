# upgrade-forgets-idle-vms

Found by a model, as tester newhook.

**How it showed.** After the upgrade from the preview, a VM that had been idle since could be started on a second host, which took its disks.

**Cause.** The new daemon answers that it can't see such a token's client. A start took that like a dead host's silence, and went ahead.

**Fix.** libvirt's hook refuses if the host gives that answer for a token with a name. The hook ends a VM's tokens with the VM, so one that is left is very
likely in use. Proxmox leaves unused tokens behind, so its starts are as before.

**Test.** `libvirt_hook::saves::an_idle_vm_keeps_its_disks_through_an_upgrade_from_the_last_release`. The script of this name needs real libvirt.

**Cost.** A named token that was attached by hand before the upgrade, and has no client, needs a `disk detach` before a VM starts. The refusal prints it.
