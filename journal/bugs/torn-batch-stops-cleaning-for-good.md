# torn-batch-stops-cleaning-for-good

**Found** by a model, as tester array. A power cut falls just before a batch's second header. Nothing is lost, but that disk is never again cleaned while it is closed.

**Cause,** at f518cb3a. `Checkpoint::add_batch` (store/src/checkpoint.rs) records the segment's length as the batch's end. The file is shorter, since the second header is missing. So `has_its_files` (check.rs) is false from then on, and `tidy::run` refuses with "missing or cut short". That is logged only at the debug level.

**Open,** and untried. The script of this name shows it.
