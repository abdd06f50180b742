# upgraded-vm-has-no-watcher

Found by a model, as tester newhook.

**How it showed.** A VM ran through the upgrade from the preview. A snapshot of its memory was then restored after a later save, on a changed disk.

**Cause.** The old watcher had ended, and the package's reload of libvirt calls no hook.

**Fix.** The package's postinst runs `blockpool libvirt watch-older`, which starts a watcher for each running VM whose stamp has no serial number. The daemon
doesn't do it, since its children end with its unit. A restart of libvirt would break migrations that are under way. The script imitates the package, and now
runs that line of the postinst too.

**Test.** `libvirt_hook::saves::the_package_has_a_vm_of_the_last_release_watched`. The script of this name needs real libvirt.

**Cost.** Two calls of virsh for each VM when the package is upgraded. Not measured.
