# Release keeps given up growth

**Found by** a model, as tester `plain`.

**How it showed.** A disk was reopened at a moment before its growth. Its released volume still had the later writes beyond the disk's end.

**Cause.** Nothing looked beyond the disk's end.

**Fix.** A release refuses data there, as a resize does, and says from which byte to zero the volume.

**Cost.** A LUN that was grown with other content than zeros is refused too.

**Test.** `regressions/fingerprints/release-keeps-given-up-growth`.
