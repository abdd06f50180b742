# reader-is-offered-stale-size

**Found** by a model that read the code, and shown by another. A disk is grown. While etcd is down, a host that had served it before tells a new reader the old size, and that reader then gets only errors.

**Cause.** The handshake guessed from the record that the host saw last, and a resize tells only the hosts of attachments.

**Fix.** Without etcd, a reader gets no guess. Its handshake waits for the disk's own description, as its first read would have.
The first fix also held up readers of a running VM's disk, on a host that had forgotten its owner. The host is now given the head that the last handshake saw.

**Tests.** The script of this name, and known-reader-waits-for-etcd.

**Cost.** At first a reader of a disk without an owner was refused if etcd stayed down for 30 s. [That was mended](closed-disks-reader-is-refused-without-etcd.md).
