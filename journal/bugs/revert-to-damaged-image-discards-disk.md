# A revert discarded a sound disk for a snapshot whose image was damaged

- **Found by** a model, as tester array.
- **How it showed.** A clone got a snapshot and was reset to another image. One bit of the former image rotted. `disk revert` succeeded, deleted the sound content, and left a block unreadable.
- **Cause.** `ensure_sound` read only the snapshot's own blocks, and asked only whether its image's file was there.
- **Fix.** It reads the image too, and counts the damaged blocks that the snapshot has not overwritten.
- **Test.** `crates/lab/tests/regressions/repairs/revert-to-damaged-image-discards-disk`.
- **Cost.** A revert of a clone reads its whole image once. Not measured.
