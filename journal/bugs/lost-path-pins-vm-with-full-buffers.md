# lost-path-pins-vm-with-full-buffers

**Found** by a model, as a tester. A host loses its path to the array, and its VM writes on until the buffers are full. QEMU's migration then waits for the pending write, and ends only when the path is back.
The other hosts have the array all along. This breaks P98.

**Cause.** `next_resignation` leaves the logging to a peer only if there is no writer, or a durable flush waits. A write that waits for room is neither. Nor are that disk's writes logged meanwhile.

**A fix that was undone.** Resigning for any write that waits for room made the script succeed. But each resignation stops reads too. Beside a heavy writer, a cached read then took up to 6.8 s, against P45.

**A second one.** Resigning for such a write only while the head has an incoming token made the script succeed too, and sealed no VM that stays. It was undone as well: each resignation leaves a rescue that an owner without the array can't clean,
so a busy guest filled the array for the whole site ([resignations-fill-array](resignations-fill-array.md)).

**Open.** The script of this name shows it, and so does `a_write_that_has_no_room_gets_some_once_a_migration_waits_for_it`. A peer would have to log and clean for the owner.
