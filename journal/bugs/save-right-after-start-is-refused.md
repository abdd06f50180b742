# save-right-after-start-is-refused

**Found** by a model, as tester guests. A managed save follows a VM's start at once. It can never be restored, and the VM starts only with `--force-boot`.

**Cause.** A booting VM gets its stamp from the watcher, whose call competes with the save.

**Fix.** A managed save without a stamp is known by its file's inode, size and time. The hook isn't told the path of any other save, so such a one is still refused. It holds only the first moment of a boot, and the VM starts as usual.

**Test.** The script of this name, and `a_managed_save_from_before_the_first_stamp_is_restored_and_no_other_unstamped_file_is`.

**Cost.** None is known.

A save to another file [can now be confirmed](save-to-file-before-stamp-is-lost.md).
