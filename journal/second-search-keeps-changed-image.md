# A second search cleared the flag of a clone that had bytes of a changed image

**How it showed.** As in [the first case](search-copies-changed-image.md), a whole clone's image changed during a reopen, just before the owner copied from it. The reopen said so and failed. But a `drain` had begun meanwhile, and it
succeeded. After the image was put right, the released volume had bytes that the disk never had. Without the drain it was right. Found by a tester of the first fix.

**Promise.** P23 and P19.

**Cause.** `remove_leftovers_of` asked only at its start whether another search had named runs. The drain began before that, then found volume and image equal, and cleared the flag without checking the image.

**Fix.** The swap that clears the flag requires that the record's runs are those that it had before this command's last check of the image, or none. Otherwise the command checks the image and searches again.

**Cost.** A command whose search overlaps another reads the image and searches the volume once more.

**Limit.** By reading: a new owner copies the record's runs again. If the image changes after the last check, and the disk moves before the second search, that search finds both equal.

**Test.** `known_issues/second-search-keeps-changed-image`.
