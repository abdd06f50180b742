# A small write holds up all later ones while the array is down

**Found** by a model, as tester connectors, and again as tester ledger. One write of 512 bytes to an uncached block stopped that guest's later writes, although the buffers were empty.

**Cause.** A partial write needs its block's old content, and a connection's writes are numbered in order (A4).

**The first try** let a write pass if it shares no block with an earlier one, and was taken out again. A disk's states are then no longer beginnings of what a connection has sent.
The simulator judged every folder by that order, and failed 11 of 50 trials.

**Fix.** The same passing, but only past a write that waits for old content. NBD allows it, and no promise orders two writes that are both unanswered. `make check` never judged by that order.

| Option | Against |
|---|---|
| A log that can hold a part of a block | It changes the messages and the rescue's format |
| Pass only after a second | The simulator would seldom get there, and every cache miss would still hold the guest's other writes |
| Judge all writes only by when they were sent and answered | The simulator would no longer notice any other reordering |
| **Keep the order of arrival, with one exception** | It does give up that order for partial writes, and for those behind them in the same blocks |

The simulator lets a write be missing before a later one only if it may have had to wait, and was neither answered nor read when the later one was sent.
With that, 1,000 seeds pass and every planted bug is still found. Code that compares a passing write only with the first that waits fails within seconds, by stale reads.

**Limit.** Only a connection's first 64 waiting writes are searched, so 64 that wait still hold up the rest.

**Test.** The script of this name, and `a_write_that_waits_for_a_blocks_old_content_…` in failing_array.rs. The test of a handshake that drops unnumbered writes had used the bug for its scene. Its second write now shares the first one's block.
