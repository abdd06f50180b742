# A new host never started on a slow array

**Found** by a run of all tests, in a script whose array has 100 ms. f518cb3a started there.

**Cause.** A starting host gave its look at the array 1 s, and then began it again. [Telling a copy from the array](../telling-a-copy-from-the-array.md) made that look several ops longer.

**Fix.** A host that has never joined waits for the answer to the look that it has begun. One that has joined before goes on after 1 s, as it did.

**Test.** The script `slow-array-keeps-new-host-out`.

**Cost.** None.
