# A drain took nearly three times as long beside busy guests over TCP

**How it showed.** Three live guests write over TCP faster than the array takes it. A drain took 132 s, and 50 s before [drains waited for departed clients](drain-passes-departed-client.md). With the guests at the Unix socket it took 49 s.
Found by a tester of that change.

**Cause.** A throttled guest's connection counts as a backlog. The second survey comes 20 ms after the first, too soon for a reply. Each round of `drain_backlogs` then drained the disk in full, with all
that the guest had written meanwhile, also the round in which the guest showed that it lives.

**Fix of a part.** A disk is drained again only if its backlog has ended, or has waited for 2 s. It is not if its client has shown that it lives. A guest that gets no reply for 2 s, or whose connection stops counting, still costs another drain.
The same scene then took 77 s, in one run on a busy machine.

**Test.** None, since only time is lost.
