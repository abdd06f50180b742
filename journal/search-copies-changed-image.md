# The search for leftovers copied a changed image into a whole clone

**How it showed.** A power cut left direct writes on a whole clone's volume. During the reopen the image changed, after the command had checked it and before the owner read it. The image was then put right, and the disk read as it should. But its
released volume had the changed bytes, which the disk never had. Without the change it was right. Found by a tester of the operator's tools, from a suspicion of the reviews.

**Promise.** P23 and P19.

**Cause.** The owner fills leftovers from the image without comparing that with the index (`destage/leftovers.rs`). `commands/leftovers.rs` checked the image only once, beforehand, then found volume and image equal, and cleared the flag. So the release filled nothing.

**Fix (R24).** If the owner may have copied anything, in this run or an interrupted one, the command checks the image again and then searches the whole volume again. A changed image fails the command, and the flag stays,
so a later drain or release puts the volume right. Checking the volume itself against the index would raise false alarms, since a running guest's direct writes land before they are listed.

**Test.** `search-copies-changed-image`.

**Cost.** For each whole clone that had leftovers, the image is read twice more and the volume once more.

**Limit.** The comparison still reads the image apart from its check. An image that is wrong for the copy, right for the check, and wrong in the same way for the second search would pass.
