# An adoption took the image of a snapshot

**Found** by a model, as tester operator. An image that only a snapshot needed had lost its manifest, and so its name at a recovery. It could be adopted and then deleted.

**Cause.** A disk's record has the whole of its own image, but only the ids of its snapshots'. The adoption, `image index` and the warnings of `recover` looked only at the first.

**Fix.** Where a record holds an id that has no name, the disk's folder is read for its images.

**Test.** The script `adoption-takes-snapshots-image`.

**Cost.** Adopting a file that has an earlier identity fails while such a disk's folder can't be read.
