# lost-path-pins-vm-with-full-buffers

**Found** by a model, as a tester. A host loses its path to the array, and its VM writes on until the buffers are full. QEMU's migration then waits for the pending write, and ends only when the path is back.
The other hosts have the array all along. This breaks P98.

**Cause.** `next_resignation` leaves the logging to a peer only if there is no writer, or a durable flush waits. A write that waits for room is neither. Nor are that disk's writes logged meanwhile.

**Open.** The script of this name shows it.

Resigning for a write that waits for room made the script succeed, and was taken out again. Each resignation stops reads too. Beside a heavy writer, a cached read then took up to 6.8 s, against P45.
The peer would have to log without a seal.
