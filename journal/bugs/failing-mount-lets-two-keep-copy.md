# failing-mount-lets-two-keep-copy

**Found** by a model, as the tester of the fix of [two-hosts-vouch-for-same-copy](two-hosts-vouch-for-same-copy.md). Two hosts get the same copy of the array while the third's mount is away. They answer durable flushes from the copy after that mount is back, and a power cut loses those.

**Cause.** The third host said that it couldn't tell, and still counted as having had a part in the agreement. So it was never asked again.

**Fix.** Such a host has no part in it, and the trial is repeated until it can tell.

**Test.** The script of this name.

**Cost.** While one member has no array and all others have a new mount, each of their writes to a folder holds a trial.
