# `recover` warned of an image that was rightly deleted

**Found** by a model, as tester tools. After a rollout, every clone was said to have an image without a manifest.

**Cause.** The warning went by each disk's manifest, which doesn't follow resets.

**Fix.** It goes by the folder, and so also names a disk whose snapshot's image has no manifest.

**Test.** The script `recover-warns-of-deleted-image`.

**Cost.** None.
