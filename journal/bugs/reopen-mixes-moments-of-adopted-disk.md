# Reopen mixes moments of adopted disk

**Found by** a model, as tester `plain`.

**How it showed.** An adopted disk's folder went back to before its fingerprints, and its volume didn't. The reopened disk had a later write and lacked an earlier one.

**Cause.** Without a fingerprint, nothing tells a given-up write from the adopted content.

**Fix.** The command refuses a reopen that loses counted writes while a part of the volume awaits its fingerprints, and names the ways out.
Calling that part damaged would leave a disk that is mostly unreadable, although its volume is whole.

**Cost.** It also refuses if the volume has gone back together with the folder, since it can't know that. The operator then restores the disk under another name.

**Test.** `known_issues/reopen-mixes-moments-of-adopted-disk`.
