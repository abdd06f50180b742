# revert-resumes-on-changed-shared-disk

**Found** by a model, as a tester. `virsh snapshot-revert` to an internal snapshot resumes the memory although a read-only disk has had a rollout since. The guest reads on in the new content, over what it has cached of the old.
libvirt.md promises the refusal only for save files, but its reason is the same, and P64 allows a reader no mix.

**Cause.** `prepare` (libvirt/arrival.rs) judges a revert as a boot, and nothing notes the versions of the plain names at a snapshot.

**Open.** The script of this name shows it.
