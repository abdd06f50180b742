# Telling a copy from the array

Visits were left only when a daemon started, so every later copy passed for the array. Only a file that is made now can tell two directories apart.

| Who looks for the file | Verdict |
|---|---|
| The same host, through the directory that it still has open | A mount is usually replaced because it hangs or is stale. A daemon that starts has none |
| All other hosts, through theirs | When all hosts get a new mount, each would refuse it on the word of the others' old ones |
| Any other host whose own mount point still leads to its directory | Chosen |

At first a directory was accepted for good if no host could tell within 2 s, or the file couldn't be made. A pause of etcd or a read-only replica then [got a copy through](bugs/unchecked-copy-stays-the-array.md).
Refusing it instead would keep a full array from being read. So it is read, and each change there repeats the trial until that has had an answer. If no other host has an array, the change goes ahead, or a lone host could never get its own back.
Hosts that all have a new directory [can only agree on it](bugs/two-hosts-vouch-for-same-copy.md), until another host joins.
A start leaves a visit, and needs no proof after that. A daemon may therefore start on a copy while all others are silent. Those notice its visit within 10 s of their return, and stop.
A copy that takes the array's place on all hosts at once is an array that has gone back, which etcd's witnesses show.

Without etcd only a host's own disk can remember the array. Visits are never removed, so one a minute would pile up. A *trace* is a notice that its host replaces: when it starts, every minute, and when it stops.
