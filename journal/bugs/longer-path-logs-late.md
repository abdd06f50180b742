# longer-path-logs-late

**Found** by the tests of [the floor](../one-floor-for-all-hosts.md), as an expected failure.

**How it showed.** When every answer of the array suddenly took 40 times as long, hosts needed up to 10 s to find their pace again. Writes grew 13 s old.

**Cause.** The floor is a window. It took the new path for a queue until the next rest, and shrank. Then it grew by 6% in a tick.

**Fix.** A rest that is twice as slow as one of the two before it, and has drained nothing, shows a longer path. The floor multiplies its former window by that ratio. From 5 to 250 ms it is whole again after 2.5 s at most, and from 5 to 20 ms after 2.1 s.
Two first tries took 3.2 s. One missed a path that changed amid a rest. In the other, the neighbours' stale shares undid the step.

**Cost.** A queue that others keep up, such as a storm's reads, looks the same. The host then keeps its pace until that slows the array further.

**Test.** `a_longer_path_has_the_whole_floor_again_after_three_seconds` in `crates/disk/src/policy/floor/tests.rs`.
