# restore-stumbles-over-fingerprinting

**Found** by a model, as tester admin. A restore of an unused adopted disk from the array's own folder failed at its end, since hosts had fingerprinted it meanwhile.

**Cause.** It compared positions, and upkeep moves those.

**Fix.** It reads as an export does: if the position has moved, a second reading must agree.

**Test.** The script of this name. **Cost.** That second reading.
