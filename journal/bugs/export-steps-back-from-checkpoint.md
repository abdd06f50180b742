# export-steps-back-from-checkpoint

**Found** by a model, which read the code. An export of a plain disk had a write of which the peer had no mark. After a failover, a later export lacked it.

**Cause.** No file shows that a write-back has begun, so the export took the last checkpoint, counted or not.

**Fix.** It stays at the newest record, and reads the blocks of the volume that later checkpoints would overwrite. Only if one has changed has the next checkpoint counted. See [the decision](../what-has-counted.md).

**Test.** The script of this name.

**Cost.** Those reads, in the seconds between a checkpoint and its record. Not measured.
