# An image is deleted from under an overlay that was just made

**How it showed.** An overlay is made in a disk after `image delete` has read that disk's header. The image is deleted, and the overlay can't be opened. Found by a tester of the operator's tools.

**Promise.** P15, R33.

**Cause.** Only clients are checked again after the claim.

**Fix.** The command searches for overlays again after its claim, and gives the name back if there is one.

**Cost.** Twice the reads, and the image takes no client during the second search.

A delete that was killed after its claim [was finished without that search](killed-delete-misses-overlay.md).

**Test.** `regressions/names/image-delete-misses-new-overlay`.
