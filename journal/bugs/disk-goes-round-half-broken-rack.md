# disk-goes-round-half-broken-rack

**Found** by a model that tested the network.

**How it showed.** The way to the other rack dropped large packets. Each busy disk changed its peer every 2.3 s, and its guest stood still for a third of the time.

**Cause.** The far host answered heartbeats again as soon as its jammed link was made anew, and nothing remembered that it had just failed a log.

**Fix.** From its second such failure on, a host is chosen last for 4 s, and twice as long each time, up to 64 s. The guest now stalls twice in those 30 s, and later once a minute. See [A queue is no failure](../a-queue-is-no-failure.md).

**Cost.** After a repair, a disk may keep its near peer for another minute. Each try still costs one stall: a padded heartbeat would spare that, but needs a new message.

**Test.** `a_peer_whose_link_loses_large_packets_…` in `disk/tests/hosts/overload.rs`, and the script of this name.
