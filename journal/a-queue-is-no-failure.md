# A queue is no failure

## The problem

Six bugs had one cause. A timer of 0.25 to 2 s repeated a request that was only waiting, or gave it up, and the extra work kept the queue long.
Three seconds of a stalled array collapsed a cold storm for good, and a full link carried each block four times.

The aim, at any overload: 10 s after a stall a distinct read costs the array at most 1.5 ops, and a full link carries at most 1.2 times what is useful.

## The rule

**A request is repeated only on evidence that it is lost:** a later probe in its lane has been answered, and the other side doesn't say that it is at work.
The asker keeps a window of bytes, so that the queue is where no timer runs. Work that doubles another host's is rationed.

No message has changed. A home of 0.4.0 doesn't renew `Delayed`, so its askers give up after 2 s as they did.

## The array: options

| Option | Ops for distinct reads after a stall of 3 s | Verdict |
|---|---|---|
| 0.4.0 | 8,000 for 326 | |
| Never give up on `Delayed` | cured | A read whose answer is lost hangs |
| The home renews `Delayed` | 8,000 for 14,896 | A reader's host no longer reports a hung index, and at 60 ops a second a read costs three |
| The same, and one overdue page at a time (chosen) | 8,013 for 14,805, and 8,090 for 13,856 with twice the hosts and depth | |

Trying one page at a time replaced three special cases that were planned: an index that hangs, a home whose mount hangs while the asker's own wait says nothing, and a host that has no read to compare with.
A home has now lost the array only if the asker's own reads have been answered meanwhile. Otherwise each idle host would read everything itself in a general stall.

At 60 ops a second with 32 reads open, the script counts 1,209 ops for 684 reads. That is above 1.5. Most of those reads are the first of their page, and so need its piece of the index, which should explain about 1.7. This was not measured apart.
In virtual time, with images that have no index, a read costs 1.00 to 1.06 ops, with up to 96 hosts and a stall of 20 s. It was 12 ops with 12 hosts, and 24 with 24.

## The link: options

The link carried 457 MiB each time. Each row is one run on a busy machine.

| Option | Guests' MiB | Array's MiB | Longest wait |
|---|---|---|---|
| 0.4.0 | 104 | 464 | 21 s |
| Repeat only after a later pong | 112 | 588 | 19 s |
| A window of 2 MiB | 172 | 132 | 13 s |
| Both, and no second ask for 1 s while the window is full | 298 | 9 | 5 s |
| Both, no guesses while it is full, and second asks only while other homes fill under half of it | 260 | 8 | 6 s |
| The same, and prefetches get one part in nine while guests wait (chosen) | 446 | 1 | 2 s |

- The window is what has arrived in 50 ms, and at least 2 MiB. A fixed one would cap a fast link.
- An ask leaves the window when its home has been silent for 0.7 s, and not by its age. With an age of 0.3 s the window would leak below 55 Mbit/s.
- **Wrong guess:** that the missing third of the link was guesses. In virtual time the link was clean at once, since that test had no trace. On real hosts 16 guests each prefetched far ahead, while their own reads waited.
- **Failed at first:** four paused homes cost 2 s, since each was found only when its asks had reached the window. The homes of waiting asks are now pinged too.
- **Failed at first:** with one queue, at 100 Mbit/s and twice the depth, the link was clean (219 MiB of 231), but a read waited 23 s for a queue of 5 s. It had probably been cut into pieces that each queued anew. Readers now take turns, and the longest wait is 8 s.

Forwarded reads of disks stay in the log's lane. The bulk lane has no heartbeat to judge it by, and a guest may wait for such a read.

## Every timer that repeats a request or gives one up

Rows marked *read* were judged from the code and its constants, and not tried under overload.

| Timer | Verdict |
|---|---|
| A guest's ask: repeated after 0.3 s, given up after 2 s | Fixed |
| Second asks, and a home that has lost the array | Fixed: held back on a full link, and while the asker's own reads are as slow |
| A read of an index, repeated after 5 s | Fixed: not before four times the array's recent latency. In a total stall it still doubles, ever more rarely |
| A forwarded read, or a page of a log, 250 ms | Fixed |
| Other questions to an owner, 250 ms | Small, and done once for each tag. They now wait while other answers arrive |
| A peer's takeover beside an attach, and the command's 60 s | Fixed |
| A call to etcd, 0.8 s, and a renewal, 0.7 s | Fixed |
| Going back to a peer that has failed a log | Open: [the fix was undone](bugs/disk-goes-round-half-broken-rack.md) |
| A home that was passed by is asked again each second | Sound: one open ask at most (read) |
| An append, 0.3 s, and an errand, 250 ms | Sound: both wait for a later answer in their lane (read) |
| Hedges through helpers, 2 s | Sound: one each half second, and they back off. It is a ration of its own (read) |
| An unusable index, each second | Sound: it follows a failure (read) |
| A lookup, 0.5 s | Given up once and never repeated. A queue costs one read of the array, and its answers are outside the window (read) |
| A prefetch, 2 s | Given up and never repeated (read) |
| A prefetch leaves its window after 0.2 s | **The same mistake** below 80 Mbit/s, unless guests wait. It doubles nothing, but lengthens the link's queue (read) |
| A home's ask to a scout, 0.3 s and 2 s | **The same mistake,** since no ping shares its lane. It costs up to seven pages on the home's link and one at the array, and scouts start only while the array is quick (read) |
| A read that an owner has called `Working` is asked for again after 125 ms | **The same mistake,** if the question crosses the answer. That takes a slow array and a full link at once, and costs one more copy (read) |
| A link whose bytes go unacknowledged for 2 s is dropped | Sound: a queue that moves is acknowledged (read) |
| etcd's calls end after 3 or 4 s on a host, and a lease after 3 s | Limits: answers that are over 2.3 s late still end a membership (read) |
| A takeover's 5 s for confirming a mark, and 0.5 s for its first file | They go on without the answer, and repeat nothing (read) |
| Prewarming's 30 s, and the commands' waits of 1 to 12 s for a host's status | They repeat nothing that adds load (read) |

The storm model still has no row with a stall or a narrow link. `pool/tests/pool/overload.rs` and `disk/tests/hosts/overload.rs` stand in for those.
