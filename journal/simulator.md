# The simulator

## The problem

The rules R1 to R12 had been checked on a small model. That says nothing of the code, nor of what the model leaves out:
progress, full buffers, partial blocks, R8, R10 and R11. `crates/sim` drives the real `Host` instead.

```
cargo run -p blockpool-sim -- search --seeds 10000     # lists the seeds that fail
cargo run -p blockpool-sim -- replay SEED              # every input and output, in order
cargo run -p blockpool-sim -- planted [BUG]            # how soon each planted bug is found
cargo run -p blockpool-sim -- scale 16 120 1000
```

A seed picks 2 to 6 hosts (now and then 12), N, their memory (from 256 KiB), 1 to 6 disks, and a subset of the faults. Guests work for 2 to
40 simulated seconds while faults strike. Then the faults end, and each step of healing must finish within about two minutes.

## Choices

**The checks know nothing of the protocol.** They see replies, the bytes on the wire and the array's bytes. Each quarter
of a block is a register, checked for linearizability as the run goes. Every change on the array is checked as if it were
a read that began at the last drain. "On N peers" is checked by searching the encoded messages for a write's own bytes,
so it needs no window into a host. The exception is memory, which rests on the hosts' own accounts.

**Crashes go right up to the promise.** One is allowed while each segment keeps one of its N + 1 holders, in the record
and in every swap that may still apply. That is more than N crashes in a run. In 8% of seeds there is no limit, and the
disk must wait until the operator accepts the loss.

**Planted bugs measure the simulator.** The first version found almost nothing wrong with the log, which could have meant
either thing. Planted bugs showed that it was blunt: dense faults kept the cluster paralysed, so guests got little done,
and a late array write mostly landed before there was anything to damage.

| Seeds run for each failure | first version (1591ab3) | sharpened (77ce31e) |
|---|--:|--:|
| `NoFence` | 206 | 35 |
| `FenceLastOwnerOnly` | none in 11,000 | 70 |
| `HandoverNeverFences` | 930 | 45 |
| `SealSkipsLease` | 2,750 | 194 |
| `NoLease` | 295 | 68 |
| `LeaseFromOnePeer` | none in 11,000 | 2,747 |
| `DrainWithoutRead` | none in 11,000 | 5 |
| `GhostsMayWrite` | 412 | 48 |
| `NoConfirm` | 5,500 | 480 |

Each figure rests on two to five failures. What sharpened it: writes that nobody waits for are held back until a later
flush; a fault is often followed by another on the same disk; guests give up on a host that hangs; a reader stays behind
on that host and reads whatever has just been acknowledged elsewhere; and partitions have two hosts on the small side.
A seed went from about 86 answered requests to about 170, and from 3 ms to about 6.

All 44 planted bugs are found. The rarest, such as `SwapAssumedFailed`, fail about one seed in 4,700. One more
was never found in 25,000 seeds and was taken out. Keeping a writer's maps across a broken chain of handovers seems
harmless in this code, since a takeover in between writes only blocks that the writer's log has too.

**A blind spot: copies took no time.** `DropSomeSegments` removes the middle one of three segments first, against R3. It too was
never found, and for a while taken out. To do harm, a block must be written in the first segment, overwritten in the second and
flushed before an older block, and the owner must die between two swaps. But a simulated log is copied in one round trip, where a real one
takes seconds, so a second segment hardly lived long enough. Now 4% of seeds lose most copies, have the owner take its peers for dead
several times a second, and trap it as it shortens the record (8486403). They show the bug as wrong data in 13 of 60,000 seeds, and found
none in the real code. A check that only a prefix of the segments is ever removed would have caught it at once, but would only
repeat the rule, and say nothing of what else goes wrong with many segments.

**Coverage showed the next gap.** At 6a6f777, 10,000 seeds ran 99.2% of the log's lines and 97.4% of the pool's. But a
peer ran out of room only three times. So 4% of seeds now overload the cluster, with six disks on 256 KiB hosts and a slow
array. Run alone, those failed one time in 19 (bugs 6 to 8).

## Bugs that it found

A seed replays only on the commit where it failed, which is just before the fix. Those marked come from a run in which
every seed was overloaded.

| | Bug | Seeds | Fix |
|---|---|---|---|
| 1 | A segment could name a peer that had not heard of it. If the owner then died, that peer didn't take over; if it was then stopped in good order, the disk waited for the operator after a single crash. Now a segment is proposed only once its peers have answered for it, which R3 didn't ask | 9042, 7248, 16490 | fbf5054 |
| 2 | With one peer dead, the other leaving and no spare, uncommitted writes kept the leaver, and the leaver kept them from committing. Now the owner takes over from itself and destages them | 68818, 1355 | 09a366b |
| 3 | The throttle excuses an inherited log, so a disk that kept moving grew its log at each move, beyond any host's memory | 27350 | 172de22 |
| 4 | **A ghost write was applied over a later one.** A handshake with an old reading of the record let a host's view go back. Its swap failed, but the record showed the same count of first writes from the same host, left by an earlier swap, so it took the connection for counted (R10). One seed in 120,000 | 161994 | 6a6f777 |
| 5 | A host that had seen a disk being recovered waited one to two seconds before a write, without looking whether that had ended. Seen in the trace of bug 4 | 161994 | 6a6f777 |
| 6 | Forwarded reads are sent again when slow, and each repeat read the array again, until the array did nothing else | 1852, 4941 (overloaded) | 232cca8 |
| 7 | Peers granted credit without regard to the logs that they had taken over, and so went past their memory | 68, 112 (overloaded) | a5197c4 |
| 8 | Takeovers took whole logs whether or not they fitted | 37, 74, 143 (overloaded) | 2c552db |

No seed lost an acknowledged write or served a stale read by any other way than bug 4.

**Bug 8 took three tries.** Waiting for this host's own destage (172de22) isn't enough: hosts can be full of each other's
sealed logs with nothing to destage. Letting one takeover at a time exceed the memory (a5197c4) passed only because I had
loosened the check to match, and the review of that change refused it. Reserving room for a whole log would have cost
up to 30% of every host's memory, and wasn't built. Recovering in slices (2c552db) needs room for one block, and the
check is strict again. About 5% of overloaded seeds reach it; 30,000 seeds with slicing forced at random also passed.

**False alarms.** The checker was wrong four times. Twice it was about writes that were open when the operator accepted
a loss: made again, they may bring back the lost rest of their block, so such blocks now keep no order. And a peer may
have a block from the array and never from the wire. And a thousand inputs that had piled up during a pause were counted as a
host spinning on its timer, before it had been given a single timeout (seed 2003037 at 2c84cd8).

## A million seeds

At 165e26c, `search --seeds 1000000` passed seeds 0 to 999,999: 177 million requests answered and 5.3 billion events, in 601 s
on 13 threads of a busy machine. Bug 4 showed once in 120,000 seeds, so a bug ten times rarer could well have been missed.

## From 16 to 1,000 hosts

The table is in [docs/results.md](results.md#from-16-to-1000-hosts-in-the-simulator). Three things grew with the
cluster and were changed. The figures are per host.

| What grew | Before | After |
|---|---|---|
| Every change of membership set off a round of heartbeats | Seen in the code; no gain was measured apart from other changes | 014aacf |
| Every change made a peer read the record of each silent log | At most 278 etcd operations on 1,000 hosts, against 123 on 120 | 185 (0b7c4ea) |
| The pacer's floor was a fixed share for the whole cluster, so large ones were slow to start destaging | On 480 hosts, dirty for 28 s and 3,887 log messages | 21 s and 2,867, as on 120 (77ce31e) |

I had guessed that the first of these explained the growth in log messages. It was the third.

A fourth, that every host heard of every change of membership, is in [membership.md](membership.md#hearing-only-of-ones-cell).

## Bugs that hung on a lucky seed

`every_planted_bug_is_found` searched up to 100,000 seeds for each bug, while the real code ran through 2,000 to 11,650. So it showed
that the checks could see a bug, and not that the tests would. At 2db79e1, `DeleteWithoutSeal` showed in none of the 2,000 seeds that were run for
it. It wasn't alone: in 6,000 seeds `NoConfirm` never showed, and `SwapAssumedFailed`, `OwnWritesOutstanding` and `LeaseFromOnePeer` once each.

More seeds would have cost minutes for each factor of ten, and a pinned seed means something else after any change. Instead there are
16 *scenes* (`trial/scene.rs`, 5d2ecf2), of 500 seeds each. A scene sets the stage and repeats the few faults that have to coincide. The seed
still chooses the delays, and the checks are the same. All 8,000 took 29 s on eight threads of a busy machine, and the real code passed them. The test now searches only
seeds that the other tests run (`suite.rs`), and wants three for each bug.

| Bug | Seeds that found it before | In its scene |
|---|--:|--:|
| `DeleteWithoutSeal` | 0 of 6,000 | 15 of 27 |
| `NoConfirm` | 0 of 6,000 | 12 of 19 |
| `SwapAssumedFailed` | 1 of 6,000 | 12 of 22 |
| `LeaseFromOnePeer` | 1 of 6,000 | 12 of 81 |
| `OwnWritesOutstanding` | 1 of 6,000 | 12 of 161 |
| `ServeAtQuiescedEpoch` | 3 of 6,000 | 15 of 244 |
| `OrderAssumedPlaced` | 4 of 6,000 | 15 of 375 |

The thinnest margins at 5d2ecf2 are `IgnoreLingeringSession` (14 of its 3,000 seeds), and at these rates about 20 for `OrderAssumedPlaced`, 23 for
`OldPeersCount`, 25 for `RedoLogNotFlushed` (15 of 6,932) and 29 for `OrderedHostIsCopy` (15 of 1,574). `blockpool-sim planted --enough 15` gives the table.

**What failed.** Turning the weather up did little. With 20% of the array's requests late, `OwnWritesOutstanding` and `ForgetBeforeFence` showed in none of 400
seeds, and with half of etcd's calls timing out, `SwapAssumedFailed` in 4. They needed a script: hold up one host's writes, and move its
guest to a host that can't fence. `QuietBeforeResigning` reached its situation and went unseen, in 399 of 400 seeds. The deposed owner's batch is valid where it lands, and leaves
a state that the disk once had. Only a durable flush makes that too old.

**`IgnoreMarks` is back.** A takeover raises its log's watermark twice, to the sealed logs' and to the chain's end. With only the second left out, no write was lost in 400
seeds of another scene. With both left out, an old segment's version hides a logged one, in about one seed in 17 where segments pile up. So the simulator
still doesn't show that each of the two is needed by itself.

## What it leaves out

The daemon itself (sockets, TLS, NBD), etcd restored from a backup, deleting disks, a fence that needs the operator, and an
operator who declares hosts lost that are only cut off.

## One more change to a check

fbf5054 lets the check for N copies pass a write that is already flushed on the array. The check counts the hosts that were
sent the content, and so can't see a peer that was sent a fingerprint for a block that it had read from the array. The log's
author reviewed this later: it excuses only writes that are safer than N copies would make them.

## Two checks that could hardly fail

An outside reader found both.

**Failed replies.** Once any read of the array had failed, the checker accepted `Failed` for every request on every disk,
writes included. Now an error excuses only the requests that are open when a host is given it, and that need one of those
blocks from that volume. A write needs only the blocks that it covers in part. The hosts passed 40,000 seeds of the
stricter check unchanged.

That proved little. `UnreadableBaseFailsAll`, planted to fail innocent writes, was not found in 20,000 seeds: a guest is told
only if the wide read and the exact one after it both fail, and at most 3% of reads did. So 3% of seeds now fail 30% or
70% of reads. They find that bug at seed 342, and the real code passed 80,000 seeds with them.

**Planted bugs.** Any failure counted as finding the bug. `CommitOutOfOrder` was "found" by a panic in 19 of its first 25
failing seeds, which says nothing about the checks. Failures now have a typed symptom, and `sim/src/planted.rs` names the harm
that each bug must be seen to do. All of them do it, the rarest within 3,300 seeds.

The pool had no planted bug, since it can only be slow. That isn't so: its map of an image is trusted. Four bugs are planted
there now, and each gives a wrong read within 120 seeds.
