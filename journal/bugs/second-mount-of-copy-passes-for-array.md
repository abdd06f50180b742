# second-mount-of-copy-passes-for-array

**Found** by a model, as a tester. All members' paths come to lead to a copy of the array, while a host that has the array is away. They hold their logging back, as they should.
Once that copy is mounted a second time, they answer durable flushes from it, although the array has worked throughout. After a power cut the array lacks those writes.

That breaks P27 and R19. It is what [absent-host-lets-two-log-into-copy](absent-host-lets-two-log-into-copy.md) has left.

**Cause.** `Trials::compare` gives no comparison if the former directory is neither confirmed nor agreed, so the second mount doesn't inherit the first one's doubt. The members' agreement then counts at once.

**Fix.** A directory that replaces an unproven one inherits its comparison. The comparison's file now stays on the array if the two differ, so a mount that has it is the array again, and logging goes on there at once.

**Test.** The script of this name, which also leads the hosts back to the array.

**Cost.** One empty file among the visits for each such comparison.
