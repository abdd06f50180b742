# After a reopen had met an old redo log, the right one was refused

**How it showed.** A redo log was set back, more than N hosts were lost, and the disk was reopened. The copy reached the record's mark, but the volume lacked its witness, so the disk waited. The operator put the right redo log
back, and the disk went on waiting, since that ended before the mark. No answer was wrong, but only giving up a sound redo log could have ended the wait.

**Found by** the simulator, in one seed of `going_back`, after other changes had drawn the seeds anew.

**Cause.** The first owner after a reopen owes an empty batch (R27), and sent it beside its first check of the volume. The check failed and the round was dropped, but the batch had landed on the copy.
The next owner found it, and recorded its version as the mark.

**Fix** (R34). On a disk that has been reopened, a batch that is only owed waits until that check has passed (`Owner::awaits_first_volume_check`). A batch with writes still doesn't, so that a volume that hangs holds up no logging.

**Cost.** That batch comes one read later, and not while the volume's reads hang and the guest writes nothing.

**Test.** `the_right_redo_log_can_be_put_back_…` in `corners/rollbacks.rs`. It fails without the fix.
