# interrupted-revert-leaves-old-record

**Found** by a model, as a lead in the code, and shown by the model that fixed it. A revert to a smaller snapshot is killed. `disk list` keeps the old size for good, and a VM that starts while the array stalls is offered that and gets only errors.

**Cause.** Only the command updated the size in etcd.

**Fix.** A host that finds another size, at an attach or a handshake, mends the record. It reads the record before it looks at the disk, and writes only if that is unchanged.

**Test.** The script of this name.

**Cost.** One write to etcd after such an interruption.
