# durable-flush-on-lost-path-waits-for-etcd

**Found** by a model, as a tester. While etcd is down, an owner's mount hangs for a few seconds under a durable flush. The mount comes back and no host has failed, but the guest hangs until etcd is back.
If all hosts' mounts hang, it goes on. This breaks P44 and P27.

**Cause.** The fix of lost-path-pins-durable-flush-vm. `next_resignation` seals an owner that has a writer without showing that etcd takes a write, and only a new head undoes a seal.

**Fix.** An owner with a writer first shows that etcd takes a write, and then asks again whether it must resign.

**Cost.** One request to etcd for each resignation. While both the path and etcd are gone, the peer doesn't rescue that log.

**Test.** The script of this name, which failed before.
