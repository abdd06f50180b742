# A disk adopted as layered never regained its manifest

**Found by** a model, as the tester `operator`.

**How it showed.** A drain could not write the lost manifest again, so a recovery left the disk out.

**Cause.** Setting the source volume aside removed the identity's bin, although the disk has that identity too.

**Fix.** The bin stays. A disk that the preview of 0.3.0 adopted still lacks it.

**Test.** The script of this name.

**Cost.** None.
