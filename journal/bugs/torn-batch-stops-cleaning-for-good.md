# torn-batch-stops-cleaning-for-good

**Found** by a model, as tester array. A power cut falls just before a batch's second header. Nothing is lost, but that disk is never again cleaned while it is closed.

**Cause,** at f518cb3a. `Checkpoint::add_batch` (store/src/checkpoint.rs) records the segment's length as the batch's end. The file is shorter, since the second header is missing. So `has_its_files` (check.rs) is false from then on, and `tidy::run` refuses with "missing or cut short". That is logged only at the debug level.

**Fix.** A segment that is shorter than its checkpoint says counts as there if its last batch ends at that length and has all its blocks (`are_there` in batch.rs).
Recording the end of the blocks instead would have left the disks stuck whose checkpoints exist already.

**Test.** The script of this name, and `a_segment_that_lacks_only_its_last_header_is_there`.

**Cost.** Such a segment's headers are read at each tidy, until it is cleaned.
