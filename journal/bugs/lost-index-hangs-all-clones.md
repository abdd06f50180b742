# A lost index hangs all clones

**Found by** a model, as tester `plain`.

**How it showed.** An image's index was zeroed. Every uncached read of its clones hung until an operator ran `image index`.

**Cause.** Hosts made up only for single bad blocks of an index.

**Fix.** A host whose reads have waited for an index at two looks, 5 s apart, runs the code of `image index` itself, unless an earlier host waits too. That writes nothing unless the image still has its digest.

**Cost.** Reads wait for 10 s and two readings of the image. After a failure, a host rests twenty times as long as the try took.

**Test.** `regressions/lone_bugs/lost-index-hangs-all-clones`, and `reads_wait_for_an_index_that_is_wholly_lost_…` in `crates/lab/tests/end_to_end/indexes.rs`.
