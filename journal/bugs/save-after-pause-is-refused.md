# save-after-pause-is-refused

**Found** by a model, as tester newvms. After a pause, a resume and at once a managed save, the VM starts only after `confirm-save`.

**Cause.** The fix of snapshot-passes-for-waiting-save can't tell that pause from a copy of the memory.

**Fix.** A managed save that may share its stamp is known by its file as well. Any other save still needs the confirmation.

**Test.** The script of this name, and `a_managed_save_that_may_share_its_stamp_is_known_by_its_file`.

**Cost.** Such a file can't be restored once it has been copied.
