# A lost image ruins a whole plain clone

**Found by** a model, as tester `plain`.

**How it showed.** An image's file was removed. Its plain clone could not be read, exported or released, although its volume had every block.

**Cause.** Unwritten blocks were read only from the image, and the commands demanded its file even where they needed only its index.

**Fix.** A block that the image can't give is read from the clone's volume, and checked against the index (`disk/src/procedures/image_copy.rs`). If the image's file is lost, an export and a release do the same. `disk check` still reports the loss.

**Cost.** None while the image is sound. `disk` now uses the format of the index from `pool`. An export with `--from` still needs the image.

**Test.** `regressions/lone_bugs/lost-image-ruins-whole-plain-clone`, and `a_plain_clone_outlives_its_image_…` in `crates/lab/tests/end_to_end/indexes.rs`.
