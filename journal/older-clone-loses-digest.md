# `recover` dropped the digest of an image whose clones were older

**How it showed.** An earlier version had made an image and its clone. The image's manifest and etcd were lost, the image changed, and the clone read the change, although the index was sound.
A tester of [the fix for images without a digest](unindexed-image-changes.md) found it.

**Cause.** That fix took the digest from the clone's manifest and no longer from the index, but older manifests have none. And it ignored the clone's if the image still had a manifest from before its index.

**Fix** (R13). `recover` gives each manifest that lacks the digest that of any other of the same image, and as a last resort that of the index's header. If that index is there and can't be read, it fails and says what to do. A damaged one is among the problems that it lists.

**Tests.** `regressions/stored/older-clone-loses-digest`, and `lost-manifest-loses-digest`, which has its earlier cases again. `drop_digest.py` makes the older manifests.

**Cost.** Such an index holds up `recover` until it can be read or is removed.
