# save-without-etcd-leaves-clone-to-rollout

**Found** by a model, as a tester. A VM that reads a clone by its plain name is saved while etcd is down. Afterwards a rollout with no `--force` resets that clone, and the restore is refused.
operations.md counts a clone that a saved VM reads as attached.

**Cause.** `version_of_shared` in libvirt/departure.rs tries once to note the versions in etcd. The step that is repeated until etcd is back lacks them, so `ensure_no_saved_reader` finds none.

**Open.** The script of this name shows it. No fix has been built yet. The step that is owed could carry the versions from the VM's arrival, and note them once etcd is back.
