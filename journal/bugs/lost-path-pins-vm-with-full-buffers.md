# lost-path-pins-vm-with-full-buffers

**Found** by a model, as a tester. A host loses its path to the array, and its VM writes on until the buffers are full. QEMU's migration then waits for the pending write, and ends only when the path is back.
The other hosts have the array all along. This breaks P98.

**Cause.** `next_resignation` leaves the logging to a peer only if there is no writer, or a durable flush waits. A write that waits for room is neither. Nor are that disk's writes logged meanwhile.

**A fix that was undone.** Resigning for any write that waits for room made the script succeed. But each resignation stops reads too. Beside a heavy writer, a cached read then took up to 6.8 s, against P45.

**Fix.** The owner resigns for such a write only while the head has an incoming token, which shows that a migration waits for it. A VM that stays is never sealed, and its writes wait as P45 says.

**Tests.** The script of this name, and `a_write_that_has_no_room_gets_some_once_a_migration_waits_for_it`. Both failed before.

**Cost.** During such a migration the source's reads stop for each resignation.
