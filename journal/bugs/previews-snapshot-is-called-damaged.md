# previews-snapshot-is-called-damaged

**Found** by a model, as tester newtools. A snapshot of the preview's array, of one instant within 4 s of a disk's first batch in an epoch, is refused as damaged.

**Cause.** `find_state` in crates/blockpool/src/commands/stored/disk.rs gives `Lack::Records` on purpose for a head of the first format with batches and no record yet.

**Open.** The script of this name shows it.
