# snapshot-after-new-cd-resumes-on-changed-disk

**Found** by a model, as a tester. A VM gets a CD, and within a second an internal snapshot. After a rollout of that CD, a revert resumes the memory on the new content with no error.
libvirt.md says that such a revert is refused.

**Cause.** The watcher adds the CD's version to the stamp only at its next look, and never to a snapshot that has a stamp. `for_revert` in libvirt/admission.rs passes a name that the stamp lacks.

**Open.** The script of this name shows it.

**Tried.** The watcher was made to add the missing version to the snapshot afterwards, by redefining it. The revert was then refused if the VM had run on for 3 s, but the script, which ends the VM at once, still failed 4 times of 4.
That was not kept. Refusing every name that the stamp lacks would end a running VM whose CD has not changed.
