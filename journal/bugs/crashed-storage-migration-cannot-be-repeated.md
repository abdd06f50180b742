# crashed-storage-migration-cannot-be-repeated

**Found** by a model, as tester guests. The destination loses power while a migration copies storage to a new disk. The migration can't be repeated to that disk.

**Cause.** Only the destination's end recorded that the copy had failed.

**Fix.** The disk counts as a failed copy from the start, under a token that is only reserved. The watcher ends that once the guest runs there. A second try to another host needs the dead one's token detached first.

**Test.** The script of this name, and `a_migration_that_copies_storage_can_be_repeated_after_its_destination_has_died`.

**Cost.** Three more renames of each such disk's head.
