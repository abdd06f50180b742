# adopted-disk-cannot-be-reopened

**Found** by a model, which read the code. An adopted disk whose folder was older than its fingerprints could not be reopened, although the manual promises that for every old folder.

**Cause.** The fix of [reopen-mixes-moments-of-adopted-disk](reopen-mixes-moments-of-adopted-disk.md) refused, since nothing tells a given-up write from content that has no fingerprints.

**Fix.** The reopen counts that part as damaged, says so before it asks for its code, and names the restore that keeps it. It then writes a checkpoint in which that part is unreadable. The volume's bytes stay.

**Test.** The script of this name.

**Cost.** The format: an adopted range with its ends swapped is a lost one. `Description` is positional, so it can't get a field.
