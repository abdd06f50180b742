# A restore took a volume that was older than its redo log

**How it showed.** A backup had Monday's volume beside Tuesday's redo log. `disk restore` exited 0 with Monday's data.

**Cause.** The redo log kept nothing of what it had applied, so there was nothing to compare.

**Fix.** The restore reads the [witnesses](old-volume-passes.md) that the note names, and refuses a volume that lacks one. `--trust-files` doesn't override that, and `--volume-only` does without the redo log.
With `--skip-bad-blocks` only the newest must be there, so that a bad block costs only itself.
At first a witness in a last block that is not whole was read past the disk's end. That failed and so said nothing, or took in what a longer file had there.

**Test.** [`restore-takes-older-volume`](../crates/lab/tests/known_issues/restore-takes-older-volume).

**Cost.** Up to twelve reads. A volume whose newest witness has rotted can be restored only alone.

**What is left.** What is left of old volumes. A note that an earlier version wrote has no witnesses.
