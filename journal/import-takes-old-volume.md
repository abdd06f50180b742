# `image import` took a disk's volume that had gone back

**How it showed.** A drained disk's volume was reverted to an old copy, which a drain reports. `image import` took it without a word, and the image lacked 64 KiB of drained writes. Found by a tester of
[the import's check](import-takes-undrained-volume.md).

**Promise.** No numbered one. R33 and R34.

**Cause.** `drained_disk_in` asks only the record. A drain also asks the redo log and the volume's witnesses.

**Fix.** Use `is_drained`.

**Test.** `regressions/names/import-takes-old-volume`.

**Cost.** The import reads that disk's notes and witnesses, twice.
