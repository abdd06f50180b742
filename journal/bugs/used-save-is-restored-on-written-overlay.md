# used-save-is-restored-on-written-overlay

**Found** by a model, as a tester of [the fix that made it](interrupted-restore-is-used-up.md). A VM with a local overlay is restored, writes and crashes. Its used save is restored again, on the changed overlay.

**Cause.** That no blockpool disk had been written was taken to mean that no disk had.

**Fix.** A used save is given back only if every writable disk of the VM is one that the hook attaches.

**Test.** The script of this name, and `a_used_save_stays_refused_if_its_guest_may_have_written_to_a_local_disk`.

**Cost.** A VM with such a disk again loses its save if its host crashes between `started` and the guest's first step.
