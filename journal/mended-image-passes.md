# A clone kept a change that was undone before its image was checked

**How it showed.** A changed image was put right while `disk clone` ran on storage that can clone. The command succeeded, and the clone's own volume had the change. A review of [the check](changed-image-served.md) found it.

**Cause.** The command copied the image, and then checked the image and not the copy. So did `disk restore`, and a release that fills a volume in.

**Fix** (R13). Each checks what it has copied. To check every clone would read the image once for each, so `disk clone` copies the image only for its first clone, copies the others from that one, and checks it before it publishes any.
A release checks its draft, and takes the blocks that the guest has written from the image.

**Test.** `indexes::nor_from_one_that_is_mended_…`, with two clones.

**Cost.** A release reads its draft through, and the image only where the guest has written. If a rival command takes the first clone's name meanwhile, the other clones fail too, and the command must be run again.
