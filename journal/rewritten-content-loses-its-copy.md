# Content that one disk has overwritten and another has written can't be found by other hosts

**How it shows.** A disk overwrites some content, and a disk on another host then gets the same. The first host's cache fills with dead blocks. A third host now reads that content from the array, although the second has it,
so it should wait while the array is down (P45). Nothing is lost or wrong. Found by a tester of [the fix that caused it](overwrite-drops-shared-block.md), which was kept since its own bug took only one overwrite.

**Cause.** The first host's block stays the primary after it is given up, so the second host's becomes a copy, which the directory doesn't list. The primary is then the first to be evicted.

**A fix to try.** A claim that is a duplicate could revive the primary.

**Test.** `regressions/clients/rewritten-content-loses-its-copy`.

**Closed** with the redo log. The script [passes on the new store](switch-tests-clients.md).
