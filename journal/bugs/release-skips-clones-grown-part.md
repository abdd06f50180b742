# Release skips clones grown part

**Found by** a model, as tester `plain`.

**How it showed.** Damage in the part by which a plain clone had grown passed `disk check`, and a release handed it out.

**Cause.** The check expected zeros only on a disk with no image, and the image's comparison stopped at the image's end.

**Fix.** Every unwritten block beyond the image must be zeros on the volume, and so must the rest of the image's last block.

**Cost.** A check reads that part, where it is no hole.

**Test.** `regressions/fingerprints/release-skips-clones-grown-part`.
