# drain-waits-for-cleaners-reserve

**Found** by a model, when it gave `the_export_fills_up` its former amount of room. A full array gets 8 MiB back, and a disk has 4 MiB to log. Its drain doesn't end, against P26. With room beyond the reserve it does.

**Cause.** `Room::take` in crates/disk/src/procedures/room.rs keeps a sixteenth of the array, and at most 256 MiB, for the cleaner (D6). It does so even if no disk has anything to clean, since an owner doesn't know that of other hosts' disks.

**Open.** No fix was built. These were rejected by reading:

| Option | Against |
|---|---|
| A batch that a drain waits for may take the reserve | A few drains take all of it. Cleaning an array that is full to its last byte is an open hang, which only a delete ends |
| A batch may take half of what is left | The same, after a few batches |
| Keep the reserve only while some disk has garbage | An overwrite makes its garbage in the very batch that takes the room |

**Test.** `a_drain_ends_once_a_full_array_has_room_for_its_writes` in crates/disk/tests/hosts/known_limits.rs is expected to fail. The NFS scene still frees 512 MiB.
