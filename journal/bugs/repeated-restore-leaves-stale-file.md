# repeated-restore-leaves-stale-file

**Found by** a model, as the tester `admin`. The manual's restore, run again after it had finished, left a raw file under the disk's name. That passed for its volume, and stopped a release.

**Cause.** The steps tested for the file, which the adoption moves aside, and not for the disk.

**Fix.** They convert nothing once the disk exists.

**Test.** The script repeated-restore-leaves-stale-file, which runs the manual's own steps.

**Cost.** None.
