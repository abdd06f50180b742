# takeover-voids-spare-copy

Found by a model that followed up the testers' leads.

**How it showed.** A power cut just after a takeover lost writes that a spare copy had held for 26 s.

**Cause.** A reopen uses only spare copies of the head's epoch, and the new epoch had yet to log what it inherited.

**Fix.** A peer with a spare copy rescues its log before any taker gets it, and the rescue becomes the new base. If the copy has the whole log, as after an owner's death, the rescue is one header that names the copy's files. After 5 s the taker gets the log anyway, so a full array stops no failover.

Three other ways were rejected on paper. Laying the copy over the next epoch lets a write return (the model's `write-returns`). Writing every such log again would delay an ordinary failover by its size. Giving the copy itself as the mark leaves the taker without the writes if the folder has gone back.

**Test.** `crates/lab/tests/regressions/late_writes/takeover-voids-spare-copy`, and `orphans::writes_of_a_spare_copy_outlive_a_power_cut_at_any_moment_of_a_takeover` in `crates/disk/tests/hosts`.

**Cost.** About ten requests before such a takeover, which then has no log to copy or to write. The gap remains if the rescue takes over 5 s, or if the taker seals a holder that has no copy, such as an owner that is back.
