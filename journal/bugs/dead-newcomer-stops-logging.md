# dead-newcomer-stops-logging

**Found** by a model, as a tester. All hosts have once got a new mount. Later a host that holds nothing restarts, and fails together with etcd before the others write again. Their durable flushes then hang.

That breaks P44. It came with the fix of [two-hosts-vouch-for-same-copy](two-hosts-vouch-for-same-copy.md).

**Cause.** A newcomer ends `Sighting::Agreed`, and the trial is repeated only at the next write. The dead host is silent, and stays a member while etcd is down.

**Open.** The script of this name shows it.
