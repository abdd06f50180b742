# lone-owner-reads-wait-for-etcd

**Found** by a model, as tester newcore. One of two hosts has been stopped in order. From then on every read of a running VM, cached or not, waits while etcd or the array is down.

**Cause.** S15: an owner without a peer has no lease (`has_lease_at` in crates/disk/src/state/stream.rs). So each read needs a `look`, which asks both the array and etcd.

**Open.** The script of this name shows it.
