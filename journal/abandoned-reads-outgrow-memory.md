# Reads of clients that had hung up were kept without limit

**How it showed.** While a disk's redo log hung, a client sent a read, hung up and connected again, 500 times. A daemon of 32 MiB grew to 280. A tester of the core found it.

**Cause.** A closed connection gives its budget back, but the owner kept the reads that it had begun, and held their data for the checks of R34.

**Fix.** Once a disk's abandoned reads and flushes come to over 64 blocks, its owner drops them, and ignores what comes back for them. Their requests to the pool and the array can't be taken back, so no more are
made while 1,024 of those are out.

**Test.** `abandoned-reads-outgrow-memory`.

**Cost.** At first such a disk [served no cached reads or flushes either](abandoned-reads-stop-flushes.md).
