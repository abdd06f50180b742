# One disk's overwrite dropped a block that another guest had cached

**How it showed.** In the check of the promises, seed 1102, a read of a cached block waited while the array was down (P45). Nothing was lost or wrong.

**Cause.** When a disk overwrote a block, `Directory::give_up` [dropped the old content](eviction.md#overwritten-blocks) from its host's cache and from the keeper's, unless that copy had had two users.
The cache goes by content, so an image or another disk may have the same block, and its guest's next read needed the array.

**Fix.** Such a block now stays, in a queue of its own that is evicted before any other, and a primary stays in the directory. It counts as room, so it crowds nothing out, and it is never spilled.
A use, or another insert, makes it a new block again. A copy that a guest on its host has read as part of an image is not given up at all. No message has changed.

**Tests.** `regressions/clients/overwrite-drops-shared-block`. In `crates/pool/tests/pool/memory.rs`, `what_one_disk_has_overwritten_…`. In `crates/block/tests/store.rs`, `blocks_that_were_given_up_…` and `any_mix_with_giving_up_…`.
`a_block_that_its_disk_overwrote_elsewhere_…` demanded the drop. It now takes just that much memory away first, and demands that the same blocks go, leave the directory and are not spilled.

**Cost.** Dead blocks fill memory that was free, within the same limit, and count in `blockpool_kept_bytes`, `blockpool_local_copy_bytes` and the cached bytes of `status`. Their entries stay in the directory.
A host that writes the same content anew while another has it as a given-up primary gets only a copy, which other hosts [can't find](rewritten-content-loses-its-copy.md) once that primary has gone.
On the scoreboard only `patch` moved beyond the tolerance: its p99 went from 0.70 to 0.48 s. In `morning`, the array's reads and the bytes between hosts grew by under 1%.

**What is left.** A full cache must evict something, and takes these blocks first. So one that another disk has too, or an image that was not read through that host, can still go before colder ones, unless it has had two users.
