# NBD's `NO_HOLE` is ignored (open)

**How it shows.** A guest writes zeros with the flag, and the volume loses the space that it had. On a full array a later write there is acknowledged and logged, but its drain waits for room.

**Cause.** A trim, a write-zeroes and a written block of zeros are one kind of entry, in memory, on the wire and in the redo log. Applying it frees the space.

**Why it is open.** The flag would need a second kind of zeros in all three formats.

**Test.** `known_issues/no-hole-is-ignored`, which is expected to fail.
