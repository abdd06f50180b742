# confirmed-save-ignores-read-only-disk

**Found** by a model, as tester newvms. A save that needs `confirm-save` is resumed on a read-only disk that has been rewritten.

**Cause.** A save that might share its stamp recorded no version of those disks.

**Fix.** It records that version, and the confirmation keeps it. A save of which the hook was never told still has none.

**Test.** The script of this name, and `a_confirmed_save_is_still_judged_by_its_read_only_disks`.

**Cost.** None is known.
