# disk-goes-round-half-broken-rack

**Found** by a model that tested the network.

**How it showed.** The way to the other rack dropped large packets. Each busy disk changed its peer every 2.3 s, and its guest stood still for a third of the time.

**Cause.** The far host answered heartbeats again as soon as its jammed link was made anew, and nothing remembered that it had just failed a log.

**An attempt, undone** (935ae7d7). From its second such failure on, a host was chosen last for 4 s, and twice as long each time, up to 64 s. The guest stalled twice in 30 s, and not 14 times. But mere pauses then [kept both copies in one rack](pauses-keep-peer-in-owners-rack.md). The missing fact is whether large packets pass: a padded heartbeat would tell, and needs a new message.

**Test.** `a_peer_whose_link_loses_large_packets_…` in `disk/tests/hosts/overload.rs`, and the script of this name. Both are expected to fail.
