# rollout-resets-saved-desktop

Found by a model, as tester managers. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** A rollout resets the disk of a desktop that is only saved. The user's work on disk is discarded, and the saved memory can't be restored.

**Cause.** A save was a plain detach, and a reset took every detached disk for one whose VM had shut down.

**Fix.** A save marks the head. A rollout then waits as for a running VM, and a reset or a revert is refused. A fresh boot or `--force` ends the mark.

**Test.** `libvirt_hook::resets::a_rollout_waits_for_a_saved_vm`. The script of this name needs real libvirt.

**Cost.** After a save is deleted, a reset needs `--force`. `disk delete` and `disk release` don't look at the mark.
