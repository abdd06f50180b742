# first-write-drops-peer-without-etcd

**Found** by a model, as tester record. Of two hosts, the peer had lost only etcd. Over 30 s later a plain disk's first write made its owner drop that peer, and all further writes hung.

**Cause.** A takeover chose its peers only among the members, whatever it was for.

**Fix.** A holder that still answers heartbeats is kept if there is no member to take its place.

**Tests.** The script of this name, and `a_takeover_keeps_the_only_peer_…` in succession.rs.

**Cost.** None is known.
