# old-managed-save-passes-for-new

**Found** by a model, as tester newvms. On a host without `virsh`, an old managed save is resumed on a disk that a later run has written.

**Cause.** The fix of save-right-after-start-is-refused took whatever managed save existed for the one just made.

**Fix.** The hook notes the file that is there when a run begins, and only another counts as that run's.

**Test.** The script of this name, and `a_managed_save_from_before_the_first_stamp_is_restored_and_no_other_unstamped_file_is`.

**Cost.** None is known.
