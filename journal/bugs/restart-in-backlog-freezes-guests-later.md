# restart-in-backlog-freezes-guests-later

Found by a model that tested the overload.

**How it showed.** Some time after a restart or a migration amid a backlog, all writers of the host stood still for 30 to 120 s.

**Cause.** Admission didn't count inherited logs. So the host took a second backlog, and logging freed only the first.

**Fix.** Logs that a host has inherited as their owner count towards its fullness, up to the point where writers get three quarters of what is logged. Counting them fully would stop every writer at a restart. A first trial also counted a peer's copies, which would have slowed hosts that have nothing to log, so those have an account of their own now.

**Test.** `crates/lab/tests/regressions/memory/restart-in-backlog-freezes-guests-later`, and `backlogs::guests_that_have_brought_a_backlog_never_stall` in `crates/disk/tests/hosts`.

**Cost.** Heavy writers of a host that takes over a backlog are slowed from the start.
