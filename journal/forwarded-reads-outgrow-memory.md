# Forwarded reads of clients that have hung up are kept without limit

**How it showed.** While a disk's redo log hung, a client on another host than its owner sent a read of 512 KiB, hung up and connected again, 500 times. The owner, a daemon of 32 MiB, grew to 278, and
with 1,000 turns to 538 (P55, R30). It had been suspected, and a tester of the clients reproduced it.

**Cause.** [The earlier fix](abandoned-reads-outgrow-memory.md) drops only reads whose connection is on the owner. The forwarding host forgets its read and tells nobody. `MOST_WAITING_READS` bounds only
the reads that have not begun, and the owner holds the data of the others for the checks of R34.

**A fix to try.** In `handle_forwarded`, count the blocks of all unanswered reads of other hosts, begun or not, and drop a new one beyond a limit. Its host sends it again if it still wants it. Let flushes pass.

**Test.** `known_issues/forwarded-reads-outgrow-memory`. With `CONTROL=1` nothing hangs, and the daemon takes 57 MiB.
