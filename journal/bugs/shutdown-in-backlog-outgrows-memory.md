# shutdown-in-backlog-outgrows-memory

Found by a model that tested the limits of memory and room.

**How it showed.** Daemons of 512 MiB that were stopped amid a backlog took 628 MiB. In a control group the kernel killed both holders of four disks, which lost 74 MiB.

**Cause.** A rescue compressed 64 MiB at a time, and held that until it was written. Every log of a host did so at once, and none asked for room.

**Fix.** A rescue asks for room before each step (`Io::rescue_bytes`). All of a host's share a 128th of its memory, or 8 MiB, and each may always have 128 KiB, so none waits for one that hangs.
A repeated rescue must write the same bytes (S3), whatever room it gets. So a new file is written in whole ops with no padding between them, and a segment ends only after a fixed number of entries.

Rejected on paper: raw blocks for a rescue without room would double a shutdown's time and space just when both are short. Waiting for room lets one hung folder stop all rescues. The jobs' grant is charged to the cache, but the threads that compress have their own arenas and can't use what it gives up. The script's peaks are now 540 MiB, the same as before the stop.

**Test.** `crates/lab/tests/regressions/memory/shutdown-in-backlog-outgrows-memory`, and `bounds::a_rescue_keeps_to_its_room_and_writes_the_same_bytes_with_any` in `crates/store/tests`.

**Cost.** With many rescues at once the writes are shorter, and each step reads one sample back. By the count that is a tenth more ops at 1 MiB of room, and half as many again at the least room.
