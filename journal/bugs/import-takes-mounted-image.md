# import-takes-mounted-image

**Found** by a model that tested clients and imports.

**How it shows.** An image file or a device is imported or adopted while it is mounted for writing. Files that were just copied into it are empty in the image.

**Cause.** A mount is no process, so the search for writers missed it.

**Fix.** The command refuses if the file's loop devices, the device or their partitions are mounted for writing. Opening a device with `O_EXCL` was the first idea, but would refuse a CD that is mounted read-only. A mount in another namespace, or through LVM or NBD, is still missed.

**Test.** `regressions/proofs/import-takes-mounted-image`.
