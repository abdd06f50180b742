# lone-owner-reads-wait-for-etcd

**Found** by a model, as tester newcore. One of two hosts has been stopped in order. From then on every read of a running VM, cached or not, waited while etcd or the array was down.

**Cause.** An owner without a peer has no lease (S15), so each read needed an answer from both the array and etcd.

**Fix.** Either is enough while the owner's watch is unbroken, and a taker that can't seal it gives notice first. [The decision](../an-owner-without-a-peer.md) says why that is sound.
After both have been away for 3 s, or the daemon has paused for as long, reads wait until both answer.

**Tests.** The script of this name, and three in crates/disk/tests/hosts/succession.rs. The wait for the array [is back](lone-owner-believes-etcd-beside-copy.md).

**Cost.** Taking a disk from a dead lone owner takes 3 s more, and one more rename. An idle lone owner asks etcd and the array every 0.7 s for each disk.
