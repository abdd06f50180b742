# durable-flushes-keep-neighbour-unlogged

**Found** by a model that tested the overload.

**How it showed.** Eighty guests of one host flushed durably in a loop. An ordinary disk there was never logged, and a power cut lost writes that were 30 s old. The array was half idle.

**Cause.** The pacer's queue had strict priorities, and the awaited class was never empty. A request also kept the class that it was queued with.

**Fix.** The classes have [shares](../a-share-for-each-class.md), and a disk's requests change their class as soon as somebody begins or ceases to wait.

**Cost.** While batches are due, flushes get half of the host's pace and not all of it.

**Test.** `guests_that_keep_flushing_…` in `crates/disk/tests/hosts/shares.rs`, and the script of this name.
