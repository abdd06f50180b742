# A new owner copied a changed image after the last check

**How it showed.** A whole clone had leftovers. The search had them replaced, checked the image, and began its last pass. The image then changed, and the disk moved. The search ended without a word,
and the released volume had 7 bytes that the disk never had. A review had suspected this, and the script reproduced it. A tester of the operator's tools reproduced it too.

**Promise.** P23 and P19.

**Cause.** The runs stayed in the record until the search ended, and each new owner copies them from the image again, unchecked. The last pass then found volume and image equal.

**Fix** (R24, `commands/leftovers.rs`). Before that check the command replaces the runs with one empty run, and drains the disk. No owner copies anything after that. An empty list would not do,
since [another search](second-search-keeps-changed-image.md) must still see that the image has been copied. The run lies at the record's revision, so no two are alike.

**Test.** `move-copies-changed-image`.

**Cost.** One more swap and one more drain for each whole clone that had leftovers.
