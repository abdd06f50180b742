# stopped-desktop-blocks-rollout

**Found** by a model, as a tester. Under libvirt before 10.5, a desktop with auto-reset that reads a clone by its plain name has stopped. A rollout of that clone is refused without `--force`, with the advice to shut that VM down.
operations.md counts a clone as attached only if a saved VM needs it.

**Cause.** With no reason from libvirt, `release` notes the versions as for a save, and `part` marks each auto-reset disk as saved. `ensure_no_saved_reader` trusts that mark, although the hook now knows whether a save was under way.

**Fix.** After an end with no reason, the versions stay in etcd only if [libvirt was saving the VM](rollout-resets-saved-persistent-clone.md).

**Test.** The script of this name, and `a_desktop_whose_end_has_no_reason_keeps_what_it_reads_only_if_it_was_being_saved`.

**Cost.** None is known.
