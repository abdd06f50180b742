# A disk that kept moving was not logged before a fence

**How it showed.** A disk's former owner was dead and unfenced. Its guest then moved every 100 ms, which is sooner than its batch of 8,000 blocks could end. All of them stayed unlogged, for a power cut to lose.

**Cause.** From the third move of an overdue log, an owner logs before it serves, unless its destage is stuck (R14). Waiting for a fence counted as stuck, although it stops only applying.

**Fix** (R14, R23). Before the fence, such an owner sets the flag *fence first* and logs to its ring, as [a leaving host does](shutdown-in-a-failover.md). It does so only while nothing but time keeps it from logging.

**Test.** `a_disk_that_moves_that_fast_is_also_logged_before_its_former_owner_is_fenced`, in `crates/log/tests/corners/ages.rs`. Most of its guest's writes must still be answered. `a_crash_amid_logging_before_the_fence_loses_nothing` kills the owner in that batch.

**Cost.** Availability: if that owner fails or is deposed during this one batch, the disk waits for the dead host's fence.
