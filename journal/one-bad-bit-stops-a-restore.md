# One bad bit or sector made a clone impossible to restore

**How it showed.** `disk restore` refused, whatever its options, if one bit of the snapshot's image was wrong, if one bit of a linked clone's label was wrong, or if the label
couldn't be read. With `--volume-only`, one bad sector of a linked clone's volume did the same.

**Cause.** The checks against [another image](restore-takes-wrong-image.md) and [another volume](restore-takes-any-volume.md) took any difference for proof of another file.
The search for a linked clone's written blocks didn't know of `--skip-bad-blocks`.

**Fix.** An image that doesn't match its digest is compared with its index in the snapshot, which must match. If at most 256 blocks differ, and at most half, `--skip-bad-blocks` names them
and restores the image as it is, under `NAME.IDENTITY`. A label that differs in one byte is the clone's own. One that can't be read counts as missing. The search lists a bad
block, so that the copying reports it.

**Test.** In `restoring`: `a_bad_bit_in_a_snapshots_image_…`, `a_bad_bit_in_a_linked_clones_label_costs_nothing` and `a_bad_sector_in_a_linked_clones_volume_…`.

**Cost.** A damaged image is read once more.

**What is left.** An image with a sector that can't be read must first be copied by a tool that passes over it, and named with `--image`.
