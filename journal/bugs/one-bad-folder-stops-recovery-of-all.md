# One bad folder stopped the recovery of all disks

- **Found by** a model that tested the recent fixes.
- **How it showed.** One disk's rescue file gave I/O errors, or hung. `recover --allow-older` failed or hung each time, so no daemon could start.
- **Cause.** The step that ends each disk's attachments had no time limit, and its first error ended the run.
- **Fix.** Each disk's step has a limit, and its failure is a warning. etcd gets the head without attachments all the same. That is ahead of the array's, so the disk waits for a reopen, which ends its tokens. A rename that lands late only makes the two agree.
- **Test.** `crates/lab/tests/regressions/going_back/one-bad-folder-stops-recovery-of-all`.
- **Cost.** Such a disk's reopen needs `--accept-damage`, even if it loses nothing.
- **Left.** If a disk's head or its list of files can't be read, there is no head to give etcd. That disk keeps its tokens, and `recover` names it in a warning.
