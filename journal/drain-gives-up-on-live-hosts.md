# A drain or a reopen gave up on a disk that only waited for hosts that run

**How it showed.** Once, on an overloaded machine: after a `recover` of 2,000 disks, `disk reopen --all` failed for 50 with "waiting for the log in the memory of" live hosts. No data was wrong.

**Cause.** A drain gave up after 5 s of that, whether the hosts were gone, slow, or joining etcd again. That this was the cause on that day is likely, and not proved.

**Fix.** If one of those hosts is a member or answers a call, the drain waits for 30 s, as it does for an owner that can't be reached.

**Test.** `a_drain_outlasts_a_takeover_that_waits_for_the_log_of_hosts_that_run`. The 2,000 disks were not run again.

**Cost.** In a lasting partition the command fails after 30 s, and not 5. It can be run again.
