# Hosts that had no room kept a dead owner's writes from being logged

**How it showed.** An owner died, and its peer took the disk over. The other 30 hosts had no room for the log, and were 100 ms away. After 9 s a power cut lost the inherited writes (P35). With three such hosts, or 10 ms, it didn't.

**Found by** the reviews, as a [suspicion](suspicions.md), and reproduced as a corner test.

**Cause.** A takeover logs before step 5 only while it lacks peers. A host that has refused a copy is avoided for a second. If trying them all takes longer than that, there is always another to try.

**Fix** (R29). Once a copy has been refused for lack of room and the batch is due, the takeover counts as lacking peers (`Replication::finish_takeover`). It goes on trying them meanwhile.

**Cost.** Such a takeover may set the flag *fence first*, and begin its copy again, although the next host would have had room.

**Test.** `a_host_whose_peers_have_no_room_…` in `corners/shutdown.rs`. It fails without the fix.
