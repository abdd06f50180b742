# Reopen failed beside a daemon that had started just after it

**How it showed.** Once, on an overloaded machine, the guide's `disk reopen --all` after a `recover` failed with "the daemon of hv1 has just started; try again". No data was wrong.

**Cause,** by reading. The command waits until new daemons have run for 20 s, but gave up 20 s after its own start.

**Fix.** It waits for up to 40 s.

**Test.** `guide::etcd_is_lost_with_one_host` showed it that once. No test forces that order.

**Cost.** Beside a daemon that keeps restarting, the command refuses after 40 s, and not 20.
