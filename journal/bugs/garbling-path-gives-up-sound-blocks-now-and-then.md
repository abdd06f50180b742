# garbling-path-gives-up-sound-blocks-now-and-then

**Found** by CI, once, on a crowded machine.

**How it shows.** `disk reopen --accept-data-loss` of a disk whose owner's path garbles reads showed no damage and went ahead, where the script expects it to ask a second host and refuse. The script ends there, so it is not known whether the flushed writes were still there.

**Cause.** Not found. A second host is asked only about damage, so either a sound host made the survey, as it may after a listing with an old head, or the owner took the garbled log for a whole one. The second would be a loss.

**Fix.** None. The script then passed 400 of 400 runs, 24 at a time on 8 cores. The bug is open.

**Test.** `lone_bugs/garbling-path-gives-up-sound-blocks`, which now says what a guest reads after such a reopen. No script fails for certain.
