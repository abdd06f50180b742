# An image is deleted from under the clones of an overlay that has lost its name

**How it showed.** A qcow2 overlay is imported as an image with `--as-is`, and cloned. Its manifest is damaged and etcd is lost, so the linked clone works and the image has no name. `image delete` of the overlay's backing image
succeeds without a word, and the clone can never be opened again. With the manifest the delete is refused. Found by a tester of [the earlier fix](image-delete-misses-undrained-overlay.md).

**Promise.** P15 and R33.

**Cause.** `first_block` reads a linked clone's own volume, which has a hole there, since the header "is then the image's, and that is checked as an image". But `overlays_on` takes the images from etcd's names alone.

**Fix.** It also reads the image of every linked clone.

**Cost.** If such an image can't be read, other images are deleted only with `--ignore-overlays`.

**Test.** `regressions/names/image-delete-misses-nameless-overlay`.
