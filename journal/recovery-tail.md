# The long tail of recovery

## Problem

In 3 of 478 episodes of torture, the cluster took 36 to 73 s to be whole after the faults had ended. The median was 1.1 s.

## Finding it

Forty runs with two cores each didn't show it: 958 episodes, the worst of 6.2 s. Four runs that shared their two cores with six
busy loops did: one episode of 92 took 67 s. Torture now says what a long wait is for (`be543b5`), and a temporary patch had
every host print its disks' state once a second.

The wait was for one guest. Its disk changed hands 260 times in that minute, and had the same 702 dirty blocks all along:

1. A moved log was excused from the throttle, so it grew to the limit for one disk, where its writer is stopped.
2. The new owner put it at the back of the queue for destage, and then gave it a pass of about a second.
3. The guest, which torture restarts elsewhere after a stall of 0.2 to 4 s, didn't wait that long.
4. A pass that hasn't been flushed is lost when the disk moves. So back to 2.

**Wrong guesses.** We had suspected TCP's back-off, etcd's client, and waits before pre-emption that had grown too long. None
of the long episodes that we read was mainly due to those, and in one the wait before pre-emption was too *short*.

## What was changed

To see it more often, the patch also made every episode a flood, on hosts of 16 or 48 MiB, with four busy loops beside each
lab on its two cores. That is harsher than the test, which is unchanged. The rows have the same 16 seeds, or the first 12, with 50 faults each. The
machines were virtual, and not the same ones for every row.

| | runs | episodes | median, s | p99, s | worst, s | over 10 s | stuck for 90 s |
|---|--:|--:|--:|--:|--:|--:|--:|
| before (`be148fb`) | 16 | 310 | 2.0 | 41 | 60 | 23 | 2 |
| short first passes (`b54cfac`) | 12 | 241 | 1.5 | 10.5 | 44 | 3 | 0 |
| and the list below (`20ddb69`) | 12 | 240 | 1.3 | 5.2 | 8.7 | 0 | 0 |
| and the overdraft (`f5c02f8`) | 16 | 308 | 0.8 | 4.9 | 7.4 | 0 | 0 |
| and leaving full peers (`3b28176`) | 16 | 321 | 1.2 | 6.7 | 11.7 | 1 | 0 |
| and excuses that end at once (`49b7e37`) | 16 | 316 | 1.3 | 8.3 | 14.8 | 3 | 0 |

The last three changes were made for [another reason](killed-in-a-burst.md). The last two rows are worse than the one before; we
don't know whether that is the code or the machines. Most of their runs were on the machines of the first row.

The test as it is, at `49b7e37`, passed seeds 201 to 216 with 966 faults, four of the seeds on files. Of 375 episodes the median took
0.6 s and the worst 5.2 s. Those labs had two cores each, and no busy loops.

**Short first passes** (`owner/inheritance.rs`). While a new owner's writer lacks room, its passes overtake the others, and have
4, 8, 16... extents. Each raises the watermark, which moves with the disk. And a log that is too long for its new host lets its
writer refill half of what drains, where it used to stop it until all the excess was gone.

Not built: having the old owner flush its pass before it answers the seal. That saves more work, but lengthens every handover of a
busy disk, and does nothing for a log that is still waiting for its turn.

What remained had three more causes:

- **Write-through with a backlog.** A write is answered only after all before it, and each restart added a queue of writes to the
  log. They now wait outside it until the inherited blocks are flushed.
- **Moving disks filled the reserve.** Hosts owned three times their limit, so takeovers waited for room, while the pacer saw
  no reason to hurry. A moved disk is now slowed to the pace of destage like any other, and a takeover that waits counts as a drain does.
- **Slow takeovers were pre-empted for ever.** The wait doubled only on the host that had waited, and a restarted guest brings a
  new host each time. It now doubles with the takeovers that the record shows to have been abandoned. The price: after several of
  those, a host that is a member but can't finish is left alone for up to 32 s.

`crates/log/tests/corners/moves.rs` has a test for each, but for the slowing of a moved disk, which only [the burst](killed-in-a-burst.md) covers.

**Still slow.** All four episodes of over 10 s in the last two rows waited for a write-through disk with a backlog of several MiB,
which must be on the array before the next write is answered. It now shrinks with each move.

## Two tails that were not this

**`move`** had a p99 of 1.0 and 1.6 s in the audit, on a busy machine. With the code from before these changes, on a machine with
8 cores and nothing else:

| The write that moves a disk, ms | median | p99 | worst |
|---|--:|--:|--:|
| three runs | 11, 11, 11 | 16, 15, 14 | 310, 297, 33 |
| beside `dd` writing 3 GB to the same disk, again and again | 11 | 324 | 492 |
| on one core | 291 | 1,374 | 1,759 |

The second row has the audit's shape: a good median and a long tail. A handover waits for two of etcd's commits and a flush of
the array, and all three wait for the lab's one disk. That the audit's machine stalled in this way is inferred, not shown. Nothing was changed.

**A rack cut off for 12 s** stalled its own desktops for 13.3 s. With one host cut from everything under `fio`, the longest
request outlasted the cut by 0.2 to 0.8 s in six cuts of 7 to 30 s. In ten cuts of 1 to 6 s it was up to 1.4 s in seven, and 2.4, 3.3
and 3.3 s in the others. In the one whose log we read, the connection to the stand-in array had survived, and was silent until long after the cut,
as in TCP's back-off; a longer cut is noticed, and the connection replaced. That client serves only the lab, so it was left.
