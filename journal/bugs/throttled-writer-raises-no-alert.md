# throttled-writer-raises-no-alert

**Found** by a model, as a tester. One guest outruns the array for good, and BlockpoolWritersThrottled never fires. In a run of 17 minutes it didn't.
P200 promises that alert after 15 minutes.

**Cause.** `blockpool_disks_throttled` says whether a write waits at that instant, and is 0 in 1 to 9% of the scrapes. Each of those ends the rule's `for`.

**Fix.** The rule asks whether any scrape of the last 2 minutes has shown a waiting write.

**Cost.** The alert ends up to 2 minutes later.

**Test.** The script of this name, and instance `b` in alerts.test.yml, which failed before. That file had demanded that a single 0 starts the 15 minutes again; it now has two.
