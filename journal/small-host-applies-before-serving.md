# A VM that moves to a small host waits until its whole backlog is applied

**How it showed.** A guest trims a million scattered blocks, and moves from a host of 2 GiB to one of 64 MiB. Its first write there had no answer in 120 s, on an array of 1 ms. `status` showed 800 KiB that had been unlogged
for 55 s meanwhile. With 100,000 trims, a host of 16 MiB and an array of 50 ms it has none in 30 s, where a host of 1 GiB answers. Found by the tester of [handed bookmarks](handed-bookmark-outgrows-memory.md), whose fix changes neither.

**Promise.** P38, and P35 for the writes that come along unlogged. A power cut during the wait would lose those.

**Cause.** A takeover whose chain has more entries than its host can index goes in ranges (R17). It applies all of the chain before it logs anything, and serves only then.

**A fix to try.** None has been tried. To serve earlier, an owner would have to read blocks whose entries it doesn't hold. The former owner, which has the memory, could at least log its last writes before it lets go.

**Test.** `regressions/clients/small-host-applies-before-serving`. It shows the wait, and not the unlogged writes.

**Closed** with the redo log. The script [passes on the new store](switch-tests-clients.md).
