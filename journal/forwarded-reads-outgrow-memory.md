# Forwarded reads of clients that had hung up were kept without limit

**How it showed.** While a disk's redo log hung, a client on another host than its owner sent a read of 512 KiB, hung up and connected again, 500 times. The owner, a daemon of 32 MiB, grew to 278, and
with 1,000 turns to 538 (P55, R30). It had been suspected, and a tester of the clients reproduced it.

**Cause.** [The earlier fix](abandoned-reads-outgrow-memory.md) drops only reads whose connection is on the owner. The forwarding host forgets its read and tells nobody. `MOST_WAITING_READS` bounds only
the reads that have not begun, and the owner holds the data of the others for the checks of R34.

**Fix** (R30). An owner counts the blocks of a disk's unanswered reads from other hosts, begun or not, and drops a new one once they come to 16 MiB. Its host sends it again if it still wants it. Flushes pass.

**Test.** `regressions/clients/forwarded-reads-outgrow-memory`.

**Cost.** While 16 MiB of forwarded reads hang, other forwarded reads of that disk wait too, even for cached blocks. Clients with more than that in flight [take turns](forwarded-read-starves.md). At first the limit was [for each disk, and not for the host](forwarded-reads-add-up.md).
