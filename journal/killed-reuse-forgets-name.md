# A killed command with `--reuse-name` made the array forget the name

Suspected by a reviewer of [an earlier fix](killed-adopt-makes-image-original.md), and then reproduced.

**How it showed.** `image adopt --reuse-name` was killed. Run without the option, it gave the name to other content, and marked that as the name's first. A late `upgrade` would have
[tied a clone to it](late-upgrade-takes-new-image.md).

**Cause.** The name's memory was deleted, and then made anew.

**Fix** (R33, `commands/image_names.rs`). A sound memory is overwritten in place, for a disk too. Only one that can't be read or flushed is made anew.

**Test.** `regressions/names/killed-reuse-forgets-name`. `killed-adopt-makes-image-original` now damages the memory first, since its kill would otherwise never come.

**Cost.** One more read and flush for a name that is reused.

A tester of the operator's tools reproduced it too. A memory that is damaged already [needed another fix](damaged-memory-makes-image-original.md).
