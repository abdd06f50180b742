# A release succeeded although a LUN's name was gone or led elsewhere

Found by a tester of the fix.

**How it showed.** A drained disk was a link to a file on another file system, which is pinned as a LUN is. The link was removed, or pointed elsewhere. `disk release` succeeded without a word.

**Cause.** The release [passed a volume that had only lost its name](drain-passes-lost-volume.md), in order to give it one again. That takes a pin that is a hard link.

**Fix.** It refuses such a volume if its pin is a description.

**Test.** `regressions/names/release-passes-replaced-lun`.

**Cost.** The operator must put the link back, or delete the disk, which leaves the LUN as it is. A link that leads nowhere on the command's machine still passes (R26).
