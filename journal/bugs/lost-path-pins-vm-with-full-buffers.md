# lost-path-pins-vm-with-full-buffers

**Found** by a model, as a tester. A host loses its path to the array, and its VM writes on until the buffers are full. QEMU's migration then waits for the pending write, and ends only when the path is back.
The other hosts have the array all along. This breaks P98.

**Cause.** `next_resignation` leaves the logging to a peer only if there is no writer, or a durable flush waits. A write that waits for room is neither. Nor are that disk's writes logged meanwhile.

**Fix.** A write that waits for room counts too. The peer rescues the log, and the owner takes the disk back with empty buffers.

**Cost.** On such a host a heavy writer stops for a rescue and two takeovers each time that it is slowed. Each rescue is one more header to read until a host with the array writes a checkpoint. Not measured.

**Test.** The script of this name, which failed before.
