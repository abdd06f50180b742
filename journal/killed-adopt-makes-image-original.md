# A killed and repeated adoption made a new image pass for the original

Found by a tester of the fix.

**How it showed.** `image adopt --reuse-name` was killed while it made the name's memory anew, and was repeated. A late `upgrade` then [tied a clone to the new image](late-upgrade-takes-new-image.md).

**Cause.** A name without a memory counted as one that had never stood for anything else, but the memory is deleted before it is made anew.

**Fix.** A run with `--reuse-name` never marks content as original.

**Test.** `known_issues/killed-adopt-makes-image-original`.

**Cost.** A clone that is upgraded after its image was adopted with that option shares no blocks with it.

**What it left.** Repeated without the option, the command [took the name for a new one](killed-reuse-forgets-name.md).
