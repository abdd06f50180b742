# copy-passes-for-failed-mount

**Found** by a model, as the fixer of [absent-host-lets-two-log-into-copy](absent-host-lets-two-log-into-copy.md), of which it is the rest. All members' mounts fail, and come back as a current copy of the array, while a host that has the array is no member.
They answer durable flushes from the copy. Those writes are only there, and the array lacks them if the site goes back to it.

**Cause.** Nothing that those hosts can reach differs from an array that has rebooted while one host is dead. In that case P37 demands that they go on with no operator.

**Open.** The script of this name shows it. Comparing with the former mount was built, and ends the bug wherever that mount still works. Waiting for every absent host would end the rest, and break P37 for two ordinary faults.

**Later** it got [the safest behaviour that is possible](../limits-of-copies-and-witnesses.md).
