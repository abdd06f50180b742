# lost-path-pins-durable-flush-vm

**Found** by a model, as tester core. If a host lost its path to the array, a VM whose disk had durable flush on hung there, and couldn't be migrated away.

**Cause.** The flush waited for the owner's own logging. An owner left that to a peer only if the disk had no writer.

**Fix.** It also does so when a durable flush waits. The peer rescues the log, and the owner takes the disk back with that as its base.
A plain disk's write-through still waits, since only the owner writes the volume. Switching it off ends that wait.

**Tests.** The script of this name, and `a_durable_flush_is_answered_…` in lost_path.rs.

**Cost.** On such a host, each durable flush stops the disk for a rescue and two takeovers. A connection with a write on its way to the peer just then is closed, and QEMU connects again. Not measured.
