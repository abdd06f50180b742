# An upgraded clone ignored a later index

**Found by** a model, as the tester `plain`.

**How it showed.** A clone of an image with no index was never served after the upgrade, not even after `image index`.

**Cause.** Its folder was made without a digest, and nothing adds one.

**Fix.** The upgrade refuses such a clone until 0.2.0 has indexed the image. One that the preview of 0.3.0 has upgraded is not mended, and must be exported.

**Test.** `upgrading::refusals::a_clone_of_an_image_without_an_index_is_refused`, and the script [upgraded-clone-ignores-later-index](../../crates/lab/tests/regressions/proofs/upgraded-clone-ignores-later-index), which needs the programs of 0.2.0.

**Cost.** None.
