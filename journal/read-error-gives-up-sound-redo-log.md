# One host's read errors cost a sound redo log

**How it showed.** Only the owner's mount returned EIO while it applied. `status` reported a bad block, and the reopen that it advised lost 40 of 40 durably flushed writes.

**Cause.** An owner reports a block that it can't read back as it does a wrong one, and the command took its word.

**Fix** (R28, `commands/second_opinion.rs`). The command reads every unapplied block itself, up to the owner's logged mark. It refuses if none is bad, and also while the ring has a sound
block that the volume lacks, so one real bad block beside a failing path costs nothing more. A block that it can't read either is given up only if the disk is named. It checks every
other report in the same way. A takeover says which mark it requires, so that the command can also tell whether a chain is broken or too short.

**Test.** `reopening::blocks_that_only_the_owner_fails_to_read_are_not_given_up`. The refusal beside a real bad block has no test of its own.
In `redo_logs::going_back`, `a_block_that_is_bad_only_for_the_owner_…`, `an_old_copy_is_accepted_only_if_…` and `a_chain_that_is_broken_only_for_the_hosts_…`.

**Cost.** Such a reopen reads the backlog twice, from the ring and from the volume, and needs a machine that can read the volume. An owner's status has a new field.

**Left.** Where the command can't read the redo log, or sees the same old copy as the owner, the owner's report stands.
