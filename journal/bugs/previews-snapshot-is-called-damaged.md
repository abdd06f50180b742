# previews-snapshot-is-called-damaged

**Found** by a model, as tester newtools. A snapshot of the preview's array, of one instant within 4 s of a disk's first batch in an epoch, is refused as damaged.

**Cause.** `find_state` in crates/blockpool/src/commands/stored/disk.rs gives `Lack::Records` on purpose for a head of the first format with batches and no record yet.

**Open:** it still needs `--allow-older`, which gives all that the preview gave. The refusal now says that a sound snapshot can look like this (`a_copy_with_no_record_is_not_called_damaged`).
Going on with a notice was rejected, since [a slow copy](slow-copy-goes-back-to-snapshot.md) has no record either, and would be restored with old content. The script of this name shows the refusal.
