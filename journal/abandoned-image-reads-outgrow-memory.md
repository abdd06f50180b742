# Reads of an image whose clients had hung up were kept without limit

**How it showed.** While an image's volume hung, a client sent 64 reads of 4 KiB, hung up and connected again, 4,000 times. A daemon of 32 MiB grew to 131 (P55, R30), which is about 350 bytes a read. It had been
suspected, and a tester of the clients reproduced it. It takes a long hang and a client that retries fast.

**Cause.** `Input::Disconnect` in `host/src/lib.rs` forgets the connection's image and gives its budget back. Its entries in `image_reads`, and the pool's reads and waiters, stay until the array answers.

**Fix** (R30). When a connection to an image closes, the host forgets its reads, and the pool drops them and their waiters. The blocks that they have sent for still come, and are kept.

**Test.** `regressions/clients/abandoned-image-reads-outgrow-memory`.

**Cost.** A pass over the waiting reads at each such hang-up. The requests to the array stay until it answers, but each block is asked for only once, so they are bounded by the image's size. For a large image that was [not enough](abandoned-image-requests-add-up.md).
