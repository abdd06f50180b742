# `image import` took the volume of a disk that `recover` had left out

**How it showed.** etcd, a host and a disk's manifest are lost. `recover` leaves the disk out, and keeps its last writes. `image import` of its volume succeeds without a word, and the image lacks them.
With the manifest it is refused. A review suspected it, and a tester of the fixes for saved files reproduced it. The disk's own files are not harmed.

**Promise.** R33.

**Cause.** `drained_disk_in` knows only the disks that have a record.

**Fix.** Refuse a file that has the hidden name of a volume for which the array has a redo log and etcd has no record. A copy of the file can still be imported.

**Cost.** One listing of the array for each import.

**Test.** `regressions/names/import-takes-left-out-volume`.
