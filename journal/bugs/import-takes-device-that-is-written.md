# import-takes-device-that-is-written

**Found** by a model that tested clients and imports.

**How it shows.** `image import` of a block device succeeds while a program is still writing it. The image is half new and half old.

**Cause.** The search for writers passed over all but regular files.

**Fix.** A device is known by its numbers, and its partitions and the loop devices on a file count too.

**Test.** `regressions/proofs/import-takes-device-that-is-written`.
