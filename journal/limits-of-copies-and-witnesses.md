# Two losses that no design can end

Both were open at 0.3.0, with an argument that they can't be fixed. A model that had not written those arguments checked them against the code, and built the safest behaviour that each allows.

## A perfect copy, mounted everywhere

All running hosts' mounts fail and come back as a current copy, while a host that has the original is away.

**The argument.** Take a second run, in which the array reboots and the absent host is dead. The running hosts get the same answer to every request in both runs, so they act alike. In the second, P37 demands that they go on with no operator.

**The check.** It holds only if every answer is the same, and the script of 0.3.0 made its copy with `cp -a`. That gives the marker another inode and birth time, which a host can see. So that script showed a bug that could be fixed.
A copy of the array's blocks keeps both. It may have another NFS `fsid` or server address, but so may an array after a failover of its controllers, so those prove nothing.

| Option | Copy of files | Copy of blocks | Rebooted array, one dead host |
|---|---|---|---|
| 0.3.0: compare with the former mount only | lost writes | lost writes | goes on |
| Always wait for absent hosts | safe | safe | stops until a fence, against P37 |
| **Also compare the marker's inode and birth time** | safe | lost writes, if the site goes back to the original | goes on |

The marker decides only if the former mount takes no file. A file system whose inode numbers change with each mount therefore waits for an absent host only after its mount has failed.

Tests: copy-passes-for-failed-mount, which fails at 413b4366, and perfect-copy-passes-for-failed-mount, which is expected to fail.

## A lost flush with no witness

The array answers a durable flush and loses it in a power cut. etcd has not heard of it, and the owner's own disk has lost its note.

**The argument.** A run without that flush leaves the same bytes on every disk.

**The check.** It holds for the witnesses that a flush waits for. One more witness only adds one more disk to the faults that it takes, and [each candidate has a cost](bugs/reopen-is-silent-without-own-record.md).
So the reopen now always says what it has checked, and that nobody can tell of a later flush. It said so before only while the owner was off.

Tests: reopen-is-silent-without-own-record, which fails at 413b4366, and lost-flush-has-no-witness, which is expected to fail.

## An old copy under a new machine

`recover` knows an old copy by the trace that its own host has left. A new machine has none.

| Option | Against |
|---|---|
| Accept, as 0.3.0 did | Every disk silently goes back |
| Accept a folder whose last trace is recent | A snapshot of a minute ago passes, and has lost a minute |
| Demand `--allow-older` wherever there is no trace | Sites with their own etcd never have one, so they would always type it |
| **Demand it on a machine that `init` or `join` has set up, and show the last trace's time** | One more word in the procedure for new machines |

Test: new-machine-takes-older-copy, which fails at 413b4366.
