# A full destination emptied an incremental backup

**Found by** a model, as the tester `tools`.

**How it showed.** The manual's steps succeeded with an empty overlay, and deleted the old snapshot.

**Cause.** They judged by qemu-io's complaints, which went to a file on the same full file system.

**Fix.** The overlay must hold as many bytes as the bitmap calls changed, and pass `qemu-img check` after it is flushed. Comparing it with the snapshot would prove more, but would read the whole disk for each backup.

**Test.** The script [full-destination-empties-incremental](../../crates/lab/tests/regressions/proofs/full-destination-empties-incremental).

**Cost.** Two readings of the overlay's tables.
