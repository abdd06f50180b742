# An undrained volume is imported through another path

**How it showed.** `image import` is given a loop device on the volume of a disk that is not drained. The image lacks flushed writes. Found by a tester of the operator's tools.

**Promise.** R33, P6.

**Cause.** The file is recognised only by its device and inode.

**Fix.** The command compares what lies behind both paths, as an adoption does.

**Cost.** One look at each disk's volume for each import.

**What is left.** A second mount was not tried. It is recognised only where files have a time of birth, or the same path.

**Test.** `regressions/names/import-misses-other-path`.
