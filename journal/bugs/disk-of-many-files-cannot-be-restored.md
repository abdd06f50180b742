# disk-of-many-files-cannot-be-restored

**Found by** a model, as the tester `admin`. A sound disk with 1,100 segments could not be checked, exported or restored, and the restore called its blocks lost.

**Cause.** That of [recover-runs-out-of-open-files](recover-runs-out-of-open-files.md).

**Fix.** The same. A restore still can't tell its own machine's errors from a bad sector.

**Test.** The script disk-of-many-files-cannot-be-restored.

**Cost.** The same.
