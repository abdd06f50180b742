# aborted-storage-migration-cannot-be-repeated

Found by a model, as tester newhook.

**How it showed.** A migration from a local file to a new disk, with `--copy-storage-all`, was aborted. The next try was refused.

**Cause.** A disk without a token in the stamp had to be one that was never attached. An earlier fix had brought this in.

**Fix.** The failed destination leaves a last writer that names its VM, and that VM may try again. A disk that only tools have had is accepted too. Undoing the
mark `used` was dropped: another VM could then boot from half a copy with no auto-reset. If the destination's host dies in the copy, a new disk is needed, as
the refusal now says.

**Test.** `libvirt_hook::migrations::a_migration_that_copies_storage_to_a_new_disk_can_be_repeated_until_it_succeeds`. The script of this name needs real
libvirt.

**Cost.** None.
