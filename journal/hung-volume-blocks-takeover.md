# A hung volume kept a small host from taking a sound disk over

**How it showed.** A guest moved to a host that was too small for its disk's log. Another disk there had one dirty block, on a volume that hung. The first guest was never answered.

**Cause.** A takeover goes to slices only if destage can't make room, and any disk with dirty data counted as able to.

**Fix** (R7). After 30 s in which only disks whose volumes or redo logs hang or fail could make room, the host no longer waits for that. Slices need every fence, so a hiccup of the array must not be
enough, and time in which the host lacks the whole array doesn't count. Writers that wait for the host's reserve go by the same flag.

**Test.** `a_takeover_does_not_wait_for_good_for_the_room_that_a_hung_volume_would_make`, in `crates/log/tests/corners/moves.rs`.

**Cost.** If that disk's former owner is unfenced, it then waits for the fence, even if the hung volume comes back first.
