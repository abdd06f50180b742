# snapshot-passes-for-waiting-save

**Found** by a model, as a lead in the code, and shown by the model that fixed it. A save waits in libvirt behind a snapshot of the memory. The snapshot can then be restored, although the guest has run between the two.

**Cause.** The save comes before the watcher's new stamp, so both files have one stamp.

**Fix.** The watcher goes on reading events while its call waits. If the guest resumes meanwhile, it notes the old stamp, and a save under that one needs `libvirt confirm-save`.

**Test.** The script of this name, and `a_snapshot_of_the_memory_does_not_pass_for_a_save_that_was_waiting_behind_it`.

**Cost.** Such a save needs the operator's word. So may one that follows a pause and a resume within about a tenth of a second.
