# An image was deleted from under a linked clone that `recover` had left out

**How it showed.** A linked clone's manifest is damaged when etcd is lost, so `recover` leaves it out and keeps its files. Its image then has no clones in etcd, and `image delete` succeeds without a word.
The guide's restore of that disk fails, since all that its guest had not written is gone. Found by a tester of the operator's tools.

**Promise.** P15 and R26. The operator has named the image, but the command is refused while that has clones.

**Cause.** `claim_image` counts only the clones that etcd has.

**Fix.** A delete also reads the label of each volume that has a redo log and no record, and refuses if that names the image. The search for overlays reads such a volume's first block too.

**Cost.** Three listings of the array for each delete of an image.

**Test.** `regressions/names/image-delete-misses-left-out-clone` and `image-delete-misses-left-out-overlay`.
