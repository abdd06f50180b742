# An upgrade adopted volumes that 0.1.0 still wrote

**How it showed.** Two hosts were missed when 0.1.0 was stopped. `upgrade` exited 0, and an old daemon later wrote over drained data.

**Cause.** An old daemon outlives its records, and the new version can't fence it.

**Fix.** `upgrade` refuses while `.sessions` has a session of 0.1.0 that is not marked as ended, or can't be read, and names the host (R33).

**Test.** `upgrading::nothing_is_adopted_while_a_daemon_of_0_1_0_may_still_write`.

**Cost.** The session of an old daemon that crashed must be removed by hand.

**A twin.** `disk adopt` and `image adopt` made no such check. They make it now, in the same test, which costs them a probe and a listing of `.sessions`.
