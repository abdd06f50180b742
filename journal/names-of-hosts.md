# Names of hosts that outlive etcd

## The problem

A head names its holders as incarnations, and an attachment names a host's number. Both are on the array, and outlive etcd. Both numbers came from etcd:
a host's from a counter, and a run from the last run plus one, or the clock if that was higher.

After a loss of etcd, hosts got their numbers in the order in which they rejoined, so an attachment would have moved to another machine.
And with an etcd that has gone back and a clock that is unset, a new daemon got its predecessor's run. It would have given leases for logs that it doesn't have.

The missing fact: a name that outlives etcd must not come from anything that can go back. That rules out etcd, the clock and the array.

## A host's number

| Option | Verdict |
|---|---|
| etcd's counter, restored by `recover` from the array | Two etcds side by side still give one number to two new hosts |
| A counter on the array | A full array takes no new host, and one that goes back repeats numbers |
| The name itself in the head | A head's name has 41 characters to spare, and two attachments |
| **A 32-bit hash of `host.name`** | Chosen. Every etcd gives the same number. Two of 1,000 names collide with a chance of 1 in 8,600 |

So collisions are refused. etcd's entry for a number has its name. A notice on the array has it too, belongs to no cluster, and is read by any daemon whose name etcd doesn't know.
A test finds two names that collide, and sees the second refused before and after a loss of etcd. What is left needs a collision, and then either an array that never took the first host's notice, or two first starts at one instant in two etcds.

The number means the name. A machine that takes over a name after `blockpool forget` gets its attachments, as it did before.

## A run

| Option | Verdict |
|---|---|
| etcd's last run plus one, or the clock | Repeats for certain when both go back, and clocks are promised not to matter |
| An exclusive create on the array | A daemon must start while the array is silent or full, since its memory is most needed then |
| A counter in a local file | The daemon keeps no state, and a machine's snapshot takes the file back |
| A rising part and a random part, like an epoch | The best, but it needs 64 bits, and so a head of 241 characters in place of 214. Not tried |
| **32 random bits, claimed once in etcd** | Chosen |

Within one history of etcd no run repeats: each has an empty key that is created exclusively and never removed. A run that etcd has lost is drawn again with a chance of 1 in 4.3 billion for each start.
That matters only while a head or a running host still remembers that very run.

## What it cost

Runs have no order any more. Four hints had relied on it, and a first search found only two: whether a lapsed member is back, and whether a member has been replaced.
The others were which address to guess for an unknown run, and whether a holder's host has restarted. All now go by the run that was heard of last. A stale list can make the last one wrong for a moment, which costs a takeover one retry.
