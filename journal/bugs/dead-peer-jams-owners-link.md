# dead-peer-jams-owners-link

**Found by** a model, as the tester `core`. At 250 Mbit/s, copying a dead peer's logs held up a disk on another peer for 5 s, and twice the logs' size was sent.

**Cause.** Each disk had 8 MiB of its copy on the way, all in one queue. They were also [sent again while they waited there](slow-link-drowns-in-resends.md).

**Fix.** The copies to one peer share those 8 MiB. Each keeps at least one piece of 1 MiB, so the queue still grows with the number of disks. A strict window would let a copy that the peer has no room for hold up every takeover behind it.

**Tests.** `the_copies_after_a_peers_death_leave_room_on_a_slow_link` in crates/disk, and outside CI the script dead-peer-jams-owners-link. There 128 MiB were sent for 128, and the longest write took 1.2 s.
The first has only 100 Mbit/s. There the wait fell from 14 s to 1.7 s, which is still above the 1.5 s that was aimed at.

**Cost.** None seen: the copies were whole after 5 s, which is what the link allows.
