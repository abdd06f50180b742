# changed-image-is-released

**Found** by a model, as a tester. `image release` succeeds with no word for an image whose volume has rotted or shrunk, and deletes the index that alone could show it. Overlays that are pointed at that file then read wrong data.

That breaks P148, read with P85. The manual promises a check in so many words only for a disk's release, which refuses such a volume.

**Cause.** `remove_unless_needed` looks only for clones, clients and overlays. With `Fate::Kept` it calls neither `ensure_unchanged` nor `mishap`.

**Fix.** A release compares the volume with the image's digest, if both exist. The refusal says how to keep a changed file.

**Cost.** A release reads the whole image.

**Test.** The script of this name.
