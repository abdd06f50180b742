# bad-block-stops-export

**Found** by a model, while testing the preview. One rotten block of an open plain disk's volume made `disk export --skip-bad-blocks` fail.

**Cause.** An export flushes the disk first, and that waited for the write-back, which the bad sample stops.

**Fix.** A flush is done once all is durable in the folder, if a bad block holds write-back up.

**Test.** The script of this name. **Cost.** None.
