# delete-of-other-disk-fails-restore

**Found** by a model that tested the operator's tools. A restore from the array's own folder failed with "No such file or directory" if another disk was deleted as it began.

**Cause.** `manifests::all_in` listed the folder, and gave up on the first manifest that had gone since.

**Fix.** It passes over a manifest that is gone, as the reader of the live array does. Any other error names the file.

**Test.** The script of this name, and `a_manifest_that_is_listed_and_then_gone_is_passed_over_and_any_other_error_names_its_file`.

**Cost.** None.
