# One failed read made a reopen give up the log for one rotten block

**How it showed.** One witness had rotted, and the reopen's read of another failed once. The reopen gave up a megabyte that the guest had flushed. A tester of [that fix](rotten-witness-costs-the-log.md) found it.

**Cause.** A witness that couldn't be read counted as wrong. So did a chain that this machine couldn't follow.

**Fix** (R28). Only a witness that is read and is wrong makes the volume old. Otherwise the reopen fails, and says to run it again or to add `--volume-only`.

**Test.** `known_issues/read-error-costs-the-log`.

**Cost.** If a second witness is on a sector that stays unreadable, only `--volume-only` ends the wait.
