# A release copied an image unchecked

**Found by** a model, as the tester `plain`.

**How it showed.** An image was indexed after the upgrade, and then damaged. Its clone's release copied the damage.

**Cause.** The clone's folder had no digest.

**Fix.** The upgrade [makes no such folder](upgraded-clone-ignores-later-index.md).

**Test.** `upgrading::refusals::a_clone_of_an_image_without_an_index_is_refused`, and the script [release-copies-image-unchecked](../../crates/lab/tests/regressions/proofs/release-copies-image-unchecked), which needs the programs of 0.2.0.

**Cost.** None.
