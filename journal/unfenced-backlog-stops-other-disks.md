# Backlogs that waited for a fence stopped a healthy disk

**How it showed.** Two disks waited for a dead host's fence, each with 60% of its host's room for entries. One moved to the other's host. A third disk there, which
had no backlog at all, could not write another block.

**Cause.** Writers whose backlog can't drain stop short of the limit, to leave room for the others. A move brings entries in past that check, and they filled the room.

**Fix.** For a disk that can be applied, entries that wait for a fence count only up to where their writers would have stopped.

**Test.** `backlogs_that_wait_for_a_fence_and_move_to_one_host_do_not_stop_its_other_disks`, in `crates/log/tests/corners/room_before_fences.rs`.

**Cost.** Such a host may hold a twentieth of its room for entries on top of what the moves have brought. The cache gives that up.
