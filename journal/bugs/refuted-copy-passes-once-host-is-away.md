# refuted-copy-passes-once-host-is-away

**Found** by a model, as a tester. All members' paths come to lead to a copy of the array, while a host that has the array is away. That host returns, and tells them that theirs is a copy.
Once it is away again, they answer durable flushes from that very copy. After a power cut the array lacks those writes. Had it never returned, they would have gone on waiting.

That breaks P27 and R19. It is what [absent-host-lets-two-log-into-copy](absent-host-lets-two-log-into-copy.md) has left.

**Cause.** After a denial `check_is_shared` drops the directory, and its comparison with it. The next `look` has no former directory to compare with, and `Agreed` or `NobodyKnows` takes the verdict back.

**Fix.** A running host that has been denied a directory takes that back only if another confirms it, or once every host is a member, off or forgotten. A daemon that starts goes on as before, since it leaves a visit.

**Test.** The script of this name.

**Cost.** To make such a copy the array, the operator must restart the daemons, as the refusal says, or fence the absent host.
