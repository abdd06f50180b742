# Reads of an image whose clients have hung up are kept without limit

**How it showed.** While an image's volume hung, a client sent 64 reads of 4 KiB, hung up and connected again, 4,000 times. A daemon of 32 MiB grew to 131 (P55, R30), which is about 350 bytes a read. It had been
suspected, and a tester of the clients reproduced it. It takes a long hang and a client that retries fast.

**Cause.** `Input::Disconnect` in `host/src/lib.rs` forgets the connection's image and gives its budget back. Its entries in `image_reads`, and the pool's reads and waiters, stay until the array answers.

**A fix to try.** Tell the pool to drop the waiters of that reader. Or count an image's abandoned reads, and hold new ones back, where the budgets count them, while there are too many.

**Test.** `known_issues/abandoned-image-reads-outgrow-memory`. With `CONTROL=1` nothing hangs.
