# Long zeroing restarts at each move

**Found by** a model, as tester `plain`.

**How it showed.** A `NO_HOLE` zeroing of 2 GiB was never written back while its disk moved every 2 s.

**Cause.** An extent of zeros was one op, and counted as one run whatever its length.

**Fix.** Each 2 MiB to allocate counts as a run, and a longer extent than a group may have is cut. A round can end between the pieces.

**Cost.** A young owner allocates a range that is too large for the array in part, up to the room that is kept free.

**Test.** `regressions/upkeep/long-zeroing-restarts-at-each-move`.
