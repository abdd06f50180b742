# hung-reserve-stops-all-logging

Found by a model that followed up the testers' leads.

**How it showed.** While only `.blockpool/reserve` hung, no disk of the site was logged.

**Cause.** Every batch waited for a listing of that folder, with no limit.

**Fix.** A host's disks share one look, and wait 1 s for it, or 5 s if the reserve was short. An overdue look goes on by itself, and no other begins. Meanwhile batches go by the array's free room and its refusals.

**Test.** `crates/lab/tests/regressions/late_writes/hung-reserve-stops-all-logging`, and `reserve::a_reserve_that_hangs_holds_up_no_batch` in `crates/disk/tests/hosts`.

**Cost.** On a full array that is also that slow, a batch may take room that a cleaner has freed from the reserve. `status` does not name a reserve that hangs.
