# A drain fails, and says that a host doesn't answer which has long been answering again

**How it showed.** The owner of a busy disk on a slow array is paused for 3 s, just as a drain has done its work. The drain goes on for a minute, and then fails with "host-0 doesn't answer".
That host has answered all that time, and has drained the disk once more. Before drains waited for departed clients, it succeeded at once. Nothing is lost. Found by a tester of that change.

**Cause.** `drain_backlogs` sets its deadline, takes a survey, and drains again every dirty disk that shows no client, which is every disk of a host that missed the survey. That has no time limit.
Only then does it compare the clock with the deadline, and it judges the owner by the survey from before that drain. So one missed answer is enough if the second drain takes 30 s.

**Fix.** A silent owner is asked again before any disk is drained again, and the drain fails only on a survey that began after the deadline.

**Cost.** None.

**Test.** `regressions/operating/drain-blames-answering-host`.
