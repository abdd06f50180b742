# Hang-ups, restarts and faults at the peak

## The guest that was hung up on

In [the whole storm](where-the-time-goes.md#two-stalls-of-the-network) a host was cut off, another took its disk over while writes were unanswered, and the daemon closed the connection.
`cut-off-guest-is-hung-up-on` plays that under a real QEMU. With the packaged `reconnect-delay` it went on, by sending those writes again. Without one it got errors for good, as the lab's desktops do.

The daemon can do what QEMU does. A token is bound to one host, so while the head's attachments are the same, nobody has written since.

| Option | Verdict |
|---|---|
| Keep each request until it commits, and queue it again | Costs every write something |
| Put the writes on top of the next inherited log | A host with no peer could then not open the disk for reads |
| Number the same pieces again | The disk may have them all. Two writes to one block would show the first again after the second |
| **Number each block's last version again, before any other write** | Chosen |

A connection that has ended takes its writes along, since a read may have shown them gone. A changed attachment still closes the connection: such a write may have landed, and so can't be refused.

## The age of 45 s

The guess was right. An owner cuts its log for each batch, but a peer only by size. While its guest never pauses, the peer's one cut loses entries at each mark and kept the time of its first write.
In virtual time a peer that took over told 44.0 s for writes of 3.8 s. A cut now notes when some of its pieces came, which is true to 0.1 s or a 32nd. The same time made rescues and spare copies come early.
So the storm's 52 s was probably never an age.

## An orderly restart

The daemon hung up first, logged for half a second, and then had a peer take over, which copied the log. The next daemon took the disk back, and copied it again. Other owners had to replace it as their peer, too. Guests waited for all of that.

| Option | Verdict |
|---|---|
| Just end, as in a crash | The log has one copy too few for a second, by our own choice |
| Let the peer take over before hanging up | Writers wait from then on, so their stall is the same |
| Serve until the backlog is logged | It never is, unless writers stop |
| **While still serving, take one more peer and be replaced as one. Then hang up and end** | Chosen |

The next daemon then does what it does after a crash, but waits for no lease. The extra peer costs a stall of its own, as long as a change of peer. Without N + 1 other hosts, or with N = 0 or 4, a host logs its backlog after hanging up, as before.

The simulator's operator took every host that had left for one with a rescue file. In one of 1,500 trials all three peers crashed after such a handover, and it never reopened that disk. It now does.

| Longest stall of the host's own guests, s | Orderly | Crash |
|---|---|---|
| Virtual time, 64 MiB dirty, an array of 200 ops a second | 0.13, after 0.24 for the extra peer | 1.16 |
| Real processes, 51 MiB dirty, a full array: a reader | 1.3, 1.3, 1.6, 1.6, 2.4, 3.6 | 2.0, 2.5 |
| The same: writers whose buffers are full | 3.0, 3.1, 3.5, 3.7, 6.3, 6.8 | 3.0, 4.2 |

The real runs are of a build with assertions, at a load average of 100 to 130 on 32 cores. **They don't show that a restart is never worse.** Two of six were, and I have the takeovers' times only of two good ones.
There the daemon ended 0.5 s after hanging up, mostly to close the reader's idle disk. The next one's takeovers took 1.0 to 1.6 s in the array's queue, which hides the lease that a crash waits for.
A writer with full buffers probably gets no room between the two takeovers, since each drops the batch that is under way. Giving idle disks an extra peer too would save the 0.4 s, and was not built.

## A rack fails at the peak

`scripts/measure-targets` has the rows: 267 desktops on 16 hosts, of which four fail together for 7 s. One run each, of the same build on the same busy machine.

| Row | The others' longest stall, s | Their p99 wait, s |
|---|--:|--:|
| `racks`, with no fault | 0.67 | 41.0 |
| `rack-kill` | 0.95 | 39.6 |
| `rack-pause` | 1.08 | 27.5 |
| `rack-slow` | **3.41** | 35.1 |

The waits are mostly for a processor, so they say nothing about the aim of 1.2 times. That needs a quiet machine.
The slow rack misses the aim of 3 s, and has not been traced. Its hosts run for 20 ms in every 520, so they never count as silent, and a request that needs several answers from them waits half a second for each.
