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
peers, and an accepted loss.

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

What torture found, and where it was wrong itself, is in [docs/audit.md](../docs/audit.md).
