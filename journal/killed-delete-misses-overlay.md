# A repeated `image delete` took an image from under an overlay

**How it showed.** An overlay is made in a disk during the first search of `image delete`, and the command is killed in its second. The rerun deletes the image, and the overlay can't be opened.
Without the kill it is refused. A review suspected it, and a tester of the operator's tools reproduced it.

**Promise.** P15, P50 and R33.

**Cause.** `Operator::remove` finishes a claim that it finds with only a check for clients. [The earlier fix](image-delete-misses-new-overlay.md) added its search to `claim_image` alone.

**Fix.** The rerun reads the image from its manifest, searches, and gives the name back if it finds an overlay. If it can't tell, it fails and keeps the claim. Once the manifest is retired, the search has passed.

**Cost.** One search for each rerun.

**Test.** `regressions/names/killed-delete-misses-overlay`.
