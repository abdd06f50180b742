# rollout-after-power-cut-resets-overlays-base

Found by a model, as tester newhook.

**How it showed.** A running desktop got a disk-only snapshot. After a power cut and a reopen, a rollout replaced the disk under the overlay.

**Cause.** Only a VM's start and end set the mark `overlaid`.

**Fix.** The watcher sets it too. libvirt has no hook or event for such a snapshot, so the watcher looks each second at the time of libvirt's status file. A
power cut within that second, or while the mark can't be written, still leaves no mark. Holding every rollout back until the next boot was dropped, since it
would change rollouts for all disks.

**Test.** `libvirt_hook::resets::a_rollout_spares_the_disk_under_an_overlay_although_its_vm_has_ended_with_no_hook`. The script of this name needs real libvirt.

**Cost.** One `stat` a second for each VM, and one rename for each overlay. Not measured.
