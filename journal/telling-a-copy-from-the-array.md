# Telling a copy from the array

Visits were left only when a daemon started, so every later copy passed for the array. Only a file that is made now can tell two directories apart.

| Who looks for the file | Verdict |
|---|---|
| The same host, through the directory that it still has open | A mount is usually replaced because it hangs or is stale. A daemon that starts has none |
| All other hosts, through theirs | When all hosts get a new mount, each would refuse it on the word of the others' old ones |
| Any other host whose own mount point still leads to its directory | Chosen |

If no host can tell within 2 s, or the file can't be made, the directory is accepted. Otherwise a lone host, or one without etcd, could never get its array back.
A daemon may therefore start on a copy while all others are silent. Those notice its visit within 10 s of their return, and stop.
A copy that takes the array's place on all hosts at once is an array that has gone back, which etcd's witnesses show.

Without etcd only a host's own disk can remember the array. Visits are never removed, so one a minute would pile up. A *trace* is a notice that its host replaces: when it starts, every minute, and when it stops.
