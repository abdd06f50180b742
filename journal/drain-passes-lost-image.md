# A drain succeeded although a linked clone's image was shrunk or removed

Found by a tester of the fix.

**How it showed.** The image of a drained linked clone was truncated. `drain` succeeded, and the backup that followed couldn't be restored.

**Cause.** [The drain's last look](drain-passes-lost-volume.md) was only at each disk's own volume.

**Fix.** It also looks at each image of a linked clone, and fails if a clone still needs one that is removed, replaced or shrunk.

**Test.** `regressions/names/drain-passes-lost-image`.

**Cost.** `drain` opens each such image once.
