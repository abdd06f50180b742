# How to judge the promises from outside

## The problem

The simulator checks the state machines. It doesn't run the daemon's sockets, its etcd client, the array's back ends or
the operator's commands, and it shares the authors' idea of how those fail. So the real programs need a judge that knows
only what a client and an operator can see.

## What a read may return

| Option | Why not, or why |
|---|---|
| Each guest keeps a copy of its disk and compares | Says nothing of a write with no answer, of two writes in flight, or of a second reader. Those are where takeovers go wrong |
| A general search for a linearization | Exponential in the writes that stay open, and each crash leaves some open for ever |
| Give every write unique content, and trace each read to its write | Fast, but zeros and repeated content would never be written, and deduplication is the product |
| **Trace where one write can explain a read, and otherwise ask only that some write of that content was current** | Chosen (fd64625). Never a false alarm, and exact for unique content: it agrees with an exhaustive search on 20,000 random histories |

The unit is a sector and not a block, so that a partial write merged onto the wrong version shows.

The checker is not told of the faults. A first thought was to excuse errors and stale reads "during a fault", but no
promise has such an exception. It learns only of what promises something: a drain, write-through, a host with too few
peers, and an accepted loss. [The slow mount](slow-mount.md) later added one exception that a promise does have: the array's own read
errors are passed on.

## Does it notice anything?

The first nine runs passed, with 279 faults, which is also what a blind test would show. So torture was run on hosts with
the simulator's planted bugs (`scripts/torture-planted-bugs`), one run for each: 60 s on afa571e with seed 22, on a very
busy machine that got through few faults in that time.

It found the bugs that lose data in any crash, and **missed a missing fence and a missing read lease**, which are what
promises 2 and 3 rest on. I had guessed that random faults would reach them. They need four things in a row: the right
host cut off, its guest restarted elsewhere, the same block written again, and the old host asked or its packet delivered.
So three faults got a script (`ambush.rs`, bbb3167), and are played among the random ones. Runs of 35 s with seed 23
then noticed NoFence, NoLease and SealSkipsLease.

Of the 43 planted bugs, over both rounds:

| | |
|---|---|
| Noticed by wrong data, 21 | CommitWithoutPeers, CommitOnOnePeer, MergeOntoCommitted, MarkBeforeDestage, MarkPastOverwritten, DropWithoutCopy, PeerLetsGo, PeerTrustsAnyRecord, NoFlush, NoFence, SwapBeforeCopy, SealSkipsLease, SealLastSegmentOnly, GiveUpSealing, NoLease, GhostsMayWrite, FirstWriteNotCounted, HungUpWritesStay (in one run of two), NoBitmap, BitmapNotFlushed, SessionNotRecorded |
| The run got stuck, 4. The pacer's collapse on that machine may have been the cause, so these don't count | PeerKeepsLastArrived, SealDiesWithLog, WriterLetsGo, RewriteWithoutFence |
| Not noticed in one or two short runs, 15 | CommitOutOfOrder, OldPeersCount, LeaveWhileNeeded, SwapAssumedFailed, AppendAssumedDone, FailedWriteCounts, FenceLastOwnerOnly, HandoverNeverFences, OwnWritesOutstanding, IgnoreMarks, ServeBeforeSwap, LeaseFromOnePeer, DrainWithoutRead, StaleReadEntersMap, NoConfirm |
| Not tried, 3 | LeaseFromAnswer, DamagedBitmapIsEmpty, ForgetBeforeFence |

So a minute of torture finds about half. Most of the others need a crash within a few milliseconds, or two rare events
together. Those are the simulator's to find, and torture is no substitute for it.

## Reaching the newer paths

For the second audit the daemon had gained shared boot orders, deputies, cells and a reprieve for lapsed leases. Torture's guests
read at random from two images that soon were warm, on six hosts at most, and no fault lasted as long as a reprieve. So `--crowd`
(1d422ff) adds to a run, and leaves the plain run's faults and seeds as they were.

A host knows a step of an order by its address, so a new order on an old image would teach it little. Each episode therefore gets
a new image and new clones. 129 real hosts don't fit on a machine, so the cells are split by members with no daemon.

A copy of the daemon that counts showed what is reached, in one run each:

| Times that | 15 hosts, before 4f5fc9c, 120 s | 15 hosts, 07abbf4, 150 s | 36 hosts, 07abbf4, 100 s |
|---|---:|---:|---:|
| blocks fetched ahead arrived | 24,219 | 27,069 | 38,987 |
| an order was learned by hearsay | 385 | 348 | 706 |
| a deputy answered | 36,294 | 1,574 | 49,290 |
| asks were sent elsewhere because their host was gone | 56 | 92 | 274 |
| a page was read for being a neighbour | 122 | 216 | 152 |
| an overwritten block was dropped | 75,844 | 221,774 | 346,093 |

All three runs had reprieves, and the first two had one that ran out. Since 4f5fc9c a busy home uses deputies only among more than
32 hosts, which is why `--hosts` was added (e40514d): homes then turned their pages over 95 times. With 36 hosts, the final merge
of the cells takes up to 70 to 75 s of the 90 that torture allows for anything.

To see that a wrong answer on these paths shows, that copy reversed the blocks in deputies' answers, and in another run those in
answers to what was fetched ahead. Runs of 30 s with seed 1005 then found 1.1 million and 0.8 million wrong sectors. Of the
planted bugs, NoLease, NoFence, CommitWithoutPeers, GhostsMayWrite, NoFlush and NoBitmap were tried again (1d422ff, seed 1031, 35 s), and
all were noticed.

The crowd found no bug. The audit's one finding came from the plain run on files, once in about 1,000 faults of that kind: it was
the number of runs that found it, and not the new load.

## When may the next host crash?

After N crashes, the test must wait until copies are restored. It could read the records in etcd, but it asks
`disk list` instead, as an operator would before rebooting the next host. If the listing is too hopeful, data is lost and
the run fails, which is the right outcome.

The same lesson was missed once. Before cutting the site's power, torture waited until no disk had peers, where the guide
says only to drain. That hid a real bug, which an end-to-end test found (5504e8b). A test must do what the documents say,
and nothing safer.

## What was dropped

`move` first ended with ten handovers of 64 MiB on top of its 533 guests. With the first pacer that had not ended after
eight minutes, and the `handover` scenario measures the same thing, so it was removed.

What torture found, and where it was wrong itself, is in [the earlier audits](earlier-audits.md).
