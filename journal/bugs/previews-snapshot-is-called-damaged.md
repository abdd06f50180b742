# previews-snapshot-is-called-damaged

**Found** by a model, as tester newtools. A snapshot of the preview's array, of one instant within 4 s of a disk's first batch in an epoch, is refused as damaged.

**Cause.** `find_state` in crates/blockpool/src/commands/stored/disk.rs gives `Lack::Records` on purpose for a head of the first format with batches and no record yet.

**Fix.** Such a folder passes if its last batch lies in a segment that has room for more, and the header file of its last checkpoint is still there. Its owner had then neither gone on to a later segment nor begun to delete.
Only going on with a notice was rejected, since [a slow copy](slow-copy-goes-back-to-snapshot.md) has no record either, and would be restored with old content.

**Test.** The script of this name, and `a_copy_with_no_record_is_not_called_damaged`.

**Cost.** A snapshot from those 4 s still needs `--allow-older` if the batch has filled its 64 MiB segment.
