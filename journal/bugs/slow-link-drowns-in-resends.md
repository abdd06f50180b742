# slow-link-drowns-in-resends

**Found by** a model, as the tester `core`. With a port of 100 Mbit/s and heavy writers, 474 MiB were sent for 9 MiB of new writes, and a quiet guest's write took 41 s.

**Cause.** An owner sent every unanswered piece again each 0.3 s, although the first copy was still in the link's queue. The copies made the queue longer, and so caused more copies.

**Fix.** The missing fact was whether a piece is lost or only queued. Heartbeats share its queue, so a piece is sent again only once a later heartbeat has been answered.
A timer that doubles was considered and not built: it still sends needless copies, and is slow to resume after a long partition.

**Tests.** `a_slow_link_carries_each_write_once` in crates/disk, and outside CI the script slow-link-drowns-in-resends. There 1,409 MiB were sent for 1,406 of new writes, and the longest write took 2 s.

**Cost.** One comparison for each tick of a stalled stream. Questions to other hosts, such as for a page of a log, are still repeated by a timer, at most twice.
