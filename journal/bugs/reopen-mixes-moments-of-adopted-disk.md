# Reopen mixes moments of adopted disk

**Found by** a model, as tester `plain`.

**How it showed.** An adopted disk's folder went back to before its fingerprints, and its volume didn't. The reopened disk had a later write and lacked an earlier one.

**Cause.** Without a fingerprint, nothing tells a given-up write from the adopted content.

**Fix.** A reopen that loses counted writes counts the part without fingerprints as damaged. At first it [refused](adopted-disk-cannot-be-reopened.md) instead.

**Cost.** It does so also if the volume has gone back together with the folder, since it can't know that. It names the restore that then keeps all.

**Test.** `regressions/fingerprints/reopen-mixes-moments-of-adopted-disk`.
