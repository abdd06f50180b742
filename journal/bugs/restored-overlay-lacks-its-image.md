# restored-overlay-lacks-its-image

**Found** by a model, which read the code. A restore of a qcow2 overlay succeeded without a word, although its image was gone and the VM could not start.

**Cause.** Only the guest's first block ties an overlay to its image.

**Fix.** The restore names the image, its file in the backup, and the two steps. It doesn't take them itself: on a raw disk the guest has written that header, and must not bring images back by it (R33).

**Test.** The script of this name. **Cost.** A restore reads the disk's first blocks twice.
