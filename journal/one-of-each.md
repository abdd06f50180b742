# One failure detector, and one idle latency

A host counted silence in three places: for heartbeats, for probes of a lapsed lease, and for the pool's pings. Each had its own
counter, its own meaning of a broken link and its own way to forget. Two of them also drove the comparison for slowness, each with a
loop of its own. And the pacer and read-ahead each kept a lowest latency of the array.

## The failure detector

`FailureDetector` (8ccc67c) is told of questions, answers, ticks and broken links, and says who is silent or slow. The three
patiences stand in one enum, each beside what a false alarm costs. I weighed these and built only the last:

| Option | Why not |
|---|---|
| One instance for the host, fed by all lanes | An answer on one lane would hide another that hangs, and owners would wait for ever on a peer that answers pings. Kept apart by lane, nothing is left to share but a broken link, which both hear of already |
| Let the pool use the log's verdicts of slowness | The log asks N + 2 hosts, so with N = 1 it knows 3 of the pool's 119 |
| Heartbeats in place of probes | A peer divides its credit among all who send it heartbeats. Every host of a cell probes a lapsed one, so the grants would shrink forty-fold just while etcd is in trouble |
| Roll calls in place of probes | R20's answers must be fresh and are a matter of safety. Nothing should tie them to a hint |
| **One type, an instance for each lane** | |

So there are as many messages as before. Seven constants have become six: the three patiences remain, the tick and the idle
interval are each defined once, and the time that a broken link counts has its own name. The code is no shorter.

The merge changed three things.

- A host that has missed seven heartbeats is dead as soon as its lease lapses, for those who sent them. They used to count seven
  probes from zero.
- Since any answer now ends a silence, a leaving host can no longer get itself dropped by ignoring probes. It says that it is leaving.
- Every ping counts towards silence, also one that is only sent to time a host. And an idle host, which sends two heartbeats a
  second, finds a peer silent after 0.7 s as a busy one does, and not after 3.5 s.

## The idle latency

`IdleLatency` now serves both (520a01b), with one instance for writes and one for reads: an array with a write cache answers them
differently, so neither says anything of the other. It holds two figures, and I had hoped to keep one. The pacer
[can't use the least](pacing.md): a lone writer then got 4% of a jittery array. So I tried the pacer's mean for prefetch (d5ed6f5).

p99 wait in `pool_model`, in seconds, for seeds 1 to 3:

| Prefetch judges by | `--until 25` | With 20,000 ops, 2 ms of jitter, 1.1 ms round trip | `--restart`, 200 desktops in 21 s |
|---|---|---|---|
| Its own least, as before | 8.74, 8.17, 8.78 | 6.79, 6.74, 6.62 | 5.46, 5.63, 5.75 |
| The lowest mean of 16 | 9.90, 10.01, 10.16 | 6.72, 6.79, 6.68 | 5.99, 5.96, 5.98 |
| **The shared type's least** | 8.74, 8.17, 8.78 | 6.79, 6.74, 6.62 | 5.74, 5.77, 5.75 |

The mean costs 17% on a full array, and a quarter more ops. I suppose that a cold storm has a queue from its first reads, so that no
round of them is idle; writes have the latency probe for that.

I took the last column's loss for chance, but six seeds all lost or drew. The shared type cut latencies down to whole microseconds.
Rounded (88fc9ee), three of the four seeds that had lost give exactly the old figure, and the other 5.66 s for 5.63.

What each does about a queue stays its own. The pacer shares the array out among hosts, and prefetch only keeps out of the way.

## Before and after

Each pair ran side by side with the same seed, in the dev profile, on 32 cores with a load average of 70 to 210. So compare only within
a pair: on a quiet machine the storm's p99 is about 9 s. `burst` had `--spread 50s`. Seeds 1 to 3, before → after:

| | The detector, 8591814 → 8ccc67c | The idle latency, f667e37 → 88fc9ee |
|---|---|---|
| `storm-small`, p99 wait, s | 26.8 → 27.7, 73.7 → 73.1, 63.3 → 66.4 | 87.7 → 86.7, 78.5 → 77.0, 51.1 → 51.3 |
| Changes of peers in it | 0 → 0, 0 → 0, 1 → 0 | 0 → 0, 2 → 12, 2 → 2 |
| `burst`, array busy once full, % | 97.5 → 96.7, 97.5 → 97.7, 77.5 → 76.4 | 62.9 → 70.5, 24.8 → 25.3, 61.0 → 46.8 |
| Its longest write, s | 1.66 → 1.65, 1.62 → 1.63, 2.09 → 2.07 | 2.20 → 2.06, 4.18 → 4.22, 2.54 → 3.10 |

No run read a wrong byte, and no storm passed a home by. The detector's storms are 2% slower on average, which three such pairs can't tell from chance.
The bursts on the right were starved of CPU and say little; the pacer changed only by rounding. A quiet machine has not confirmed any of this.

## Why disks changed peers in a storm without faults

Two full storms on 120 machines counted 161 and 205 changes. That was before hosts were judged slow, so the possible causes were a silent
peer, a full one, or one in the owner's rack.

In the simulator, whose hosts never stand still, no disk changed peers: not in `scale 120 --trouble lapses`, and not in five runs of `burst`
with 16 or 120 hosts, offered half to ten times what the array takes. One killed host among 120 with 4,000 writers made 34 changes, one for each
disk that it mirrored. So 161 and 205 are what five and six hosts would cause by standing still for 0.7 s once each. The longest
stall of those storms was 1.0 s, about what a writer waits for such a peer to be replaced.

That is an inference. The runs' reports don't say why peers were replaced; a host's log now does (cd48b9b).
