# A torture's absences met no guest, now and then

**How it showed.** `the_promises_hold_while_a_crowd_boots_on_files` failed in CI with "no rings_opened while an owner was unfenced". No promise was broken.

**Cause.** The test was wrong. It demands that a guest's disk opens a ring during an absence, but it drew the absent host by lot. That run has nine such guests on 15 hosts,
and two absences with three lost hosts in all. About one run in six, (14/15)^27, none of the three owns a guest's disk, and the system has nothing to open.

**Fix.** The absence draws a guest instead, keeps it where it is, and takes its host away. So every absence now strikes a guest at work, where before only some did.
The guest has its usual habits back once the host is gone. No assertion, limit or seed has changed.

**Test.** The same one.

**Cost.** None. Only the torture has changed.
