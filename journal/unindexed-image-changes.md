# An image without a digest was served after it had changed

**How it showed.** A clone read a megabyte that had been written to its image's file. The image had been adopted with `--no-index`, or had lost its index, its manifest and etcd together.
A review of [the fix for indexed images](changed-image-served.md) found it. Another suspected that one failed read of the index during `recover` would drop the digest too, without a word.

**Cause.** Nothing said what such an image should hold, and hosts took no digest to mean no check. The digest was only in etcd, the image's manifest and the index's header.

**Fix** (R13). No new image on a real array is ever without a digest.

- `image adopt` refuses `--no-index` on files and LUNs. The option is left, out of the help, for the lab's stand-in array: the lab drives other builds by their commands, and its images are made up.
- Each clone's manifest has its image's digest. A clone that `recover` or `disk restore` can bring back therefore has it too. For older manifests `recover` [falls back on the index](older-clone-loses-digest.md), and fails if it can't read that.
- If the index is lost along with the image's manifest, reads of the image's blocks wait. A release checks the image against the digest without the index, and so is the way out.

**Tests.** `regressions/names/unindexed-image-changes` plays both cases and the way out. Tests of images that are indexed late make them as the lab does, or take the digest out of their manifests.

**Cost.** Adopting an image always reads it once. A disk's manifest has a new field, and those without it stay readable.

**What it left.** [Images that had no digest already](older-image-is-unchecked.md).
