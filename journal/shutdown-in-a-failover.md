# A shutdown within seconds of an owner's death

**How it showed.** One of five hosts died, and a second later the others got SIGTERM. Three daemons never ended. When the power went 20 s later, 11 acknowledged writes of the dead host's disk were lost.

**Cause.** The takeover had inherited unlogged writes. It could log them after step 5, which needs peers that stay, or before it under the flag *fence first*, which it set only after every fence.

**Fix** (R29, R23). A leaving host in that position sets the flag without the fences, and logs to the ring that it would have used after step 5. The flag is there so that no successor passes over a batch that
may later count, and it does that whoever was fenced before. Once the batch counts, one swap records the mark, drops the segments and clears the flag. Until then the old segments and the writer stay in the
record, so no copy is given up. Taking step 5 with fewer than N peers would have given one up, if the owner was only cut off.

**Tests.** `a_shutdown_just_after_an_owners_death_logs_what_its_peer_holds`, and `a_leaving_host_that_crashes_while_it_logs_before_the_fence_loses_nothing`, which crashes it at each of 20 moments.

**What the fix broke.** On a full array the new ring has no room. Once the fence had come, the host used to take the disk over from itself and log to the old ring's reserve. With the flag
already set it never did, and the writes stayed unlogged. Lack of room now comes first. `a_leaving_host_on_a_full_array_logs_to_the_old_ring_once_the_fence_has_come` shows it.

**Cost.** If that host fails or is deposed between the two swaps, the disk waits for the dead host's fence. While the array refuses the batch, there is no end to that interval.

**A test that pinned the old behaviour.** `the_last_host_says_that_it_cannot_leave_until_the_other_is_fenced` required the daemon to stay. Two tests replace it. In one the host leaves before the fence.
In the other it has no room to log, and must say what it said before. Both then drain without a reopen, and check all three volumes.
