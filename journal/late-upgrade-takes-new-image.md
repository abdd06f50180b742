# A repeated upgrade tied a clone to whatever image had the old name

Found by a tester of the operator's tools.

**How it showed.** `upgrade` failed for one clone, whose volume was out of reach. The operator replaced the image with a new version of the same name and size, and ran `upgrade` again. The clone
then read the new image in every block that its old bitmap didn't mark.

**Cause.** The command took the image by its name and size. Nothing showed that it was the one that the bitmap described.

**Fix.** The array's memory of an image's name now also says whether the name still stands for the content that was first adopted under it. `upgrade` uses a bitmap only then. Otherwise it lists
every block, so the clone is read from its own volume, which 0.1.0 kept whole.

**Test.** `regressions/stored/late-upgrade-takes-new-image`.

**Cost.** Such a clone shares no blocks with the image. Nor does one whose upgrade was interrupted between making that memory and writing it. The memory has one more byte.
