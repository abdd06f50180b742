# absent-host-lets-two-log-into-copy

**Found** by a model, as the fixer of [two-hosts-vouch-for-same-copy](two-hosts-vouch-for-same-copy.md), whose page admitted it. All members' paths come to lead to one copy of the array, while another host is paused and no member.
They answer durable flushes from the copy. That host then returns with the array, which lacks those writes.

**Cause.** The members had to agree among themselves, since a new mount of the same array looked just like a copy.

**Fix.** The two can be told apart while the former directory, which a host still has open, works. The host makes a file there, and looks for it in the new one.
If it is missing, the members' agreement counts only once every host is a member, reported off or forgotten. A daemon's start in the new directory settles it too, as before.

| Option | Why not |
|---|---|
| Always wait for absent hosts | One dead host would stop all logging after an ordinary remount |
| Stay on the former directory | If the array has moved on purpose, the writes would go to the one that is given up |

**Test.** The script of this name. It also shows that logging goes on after `blockpool fence`.

**Cost.** If all running hosts are led to another folder while a host or etcd is away, logging waits for that one or for the operator. If their former mount hangs, it waits for 30 s at most.
