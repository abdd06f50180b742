# A restore took another or a damaged image

**How it showed.** `disk restore` exited 0 with wrong data if the backup had the next image under the name, if its image was damaged, or if `--image` named another version.

**Cause.** The file was found by its name, and never compared with anything.

**Fix.** It must match the digest in the image's manifest. Without a digest it is refused, unless it has the image's hidden name or the operator adds `--trust-files`. An image that is still in the cluster is checked too (R33).

**Test.** `restoring::a_clone_is_restored_on_no_other_image_than_its_own`.

**Cost.** Every restore of a clone reads its image through once more.

**What is left.** Damage to an image that never had an index can't be seen.
