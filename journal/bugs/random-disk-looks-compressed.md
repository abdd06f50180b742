# random-disk-looks-compressed

**Found** by CI. `threads-outgrow-memory` couldn't set its scene, since `disk adopt` refused one of its 64 volumes as a file of UNIX `compress`.

**Cause.** The scripts were wrong. They adopt or import about 300 files of random bytes in each run, and some magic numbers have only two bytes. The refusal is what the manual describes.

**Fix.** `random_disk` in lab.sh makes such files with four fixed bytes in front. Their sizes and all checks are unchanged.

**Test.** None of its own. **Cost.** None.
