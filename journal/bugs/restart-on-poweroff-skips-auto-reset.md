# restart-on-poweroff-skips-auto-reset

Found by a model, as tester connectors. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** A desktop with `<on_poweroff>restart</on_poweroff>` is never reset when its user shuts it down. The next user boots from the last user's
disk, and nothing warns of that.

**Cause.** libvirt keeps QEMU, resets the machine, and calls no hook.

**Fix.** A boot or a plug is refused if the VM has that setting and the disk has auto-reset. A reset by the watcher would race with the guest's boot. The
setting can still be given to a running VM by `virsh set-lifecycle-action`.

**Test.** `libvirt_hook::resets::a_vm_whose_shutdowns_would_go_unseen_gets_no_disk_with_auto_reset`. The script of this name needs real libvirt.

**Cost.** Such a VM no longer starts until the setting is removed.
