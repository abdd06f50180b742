# snapshot-after-new-cd-resumes-on-changed-disk

**Found** by a model, as a tester. A VM gets a CD, and within a second an internal snapshot. After a rollout of that CD, a revert resumes the memory on the new content with no error.
libvirt.md says that such a revert is refused.

**Cause.** The watcher adds the CD's version to the stamp only at its next look, and never to a snapshot that has a stamp. `for_revert` in libvirt/admission.rs passes a name that the stamp lacks.

**Open.**
