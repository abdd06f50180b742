# On a slow link, a failover restarted its copies for ever

**How it showed.** A dead host's 32 disks, with 8 MiB unlogged each, came to a host with a link of 100 Mbit/s. None was served until a fence came.

**Cause.** Heartbeats queued behind the copies. The peers seemed silent, so the new owner chose others and began to copy again.

**Fix.** An answer to an append ends a peer's silence too. Read leases still count only heartbeats (R9).

**Test.** `a_dead_hosts_disks_are_served_although_their_copies_fill_the_new_owners_link`, in `crates/log/tests/corners/moves.rs`. Without the fix none of the 32 is served in 120 s.
On real processes the disks were served after 17 s. But there the old programs also passed in the one run that was made for comparison, so only the test shows the fix.

**Cost.** None.
