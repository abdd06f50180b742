# A floor for logging on an uneven network

[A later page](the-floor-on-a-full-array.md) changes how the floor starts and grows, and ends what this one leaves open.

## Problem

In the whole storm on 60 busy machines, at 413b4366, 80 GiB stayed unlogged for 12 minutes. The array was 24 to 32% busy, and `status` said OK.
The pacer takes all latency above the lowest that it has seen for the array's queue. On that network hosts allowed themselves 1 to 180 ops a second, where a fair share was 167.

The model shows it in three new rows. 120 hosts write a quarter of what the array can take, and after 8 s the way back from the array becomes uneven, jittery or 20 ms longer.
On real processes, `jitter-starves-logging` had an oldest write of 55 s with the array 3% busy. With the floor it has 7 s.
The difficulty is `burst-wide`. There too each host gets a few ops a second at twice the idle latency, but the array really is full. One host can't tell the two apart by its own latency.

## The rule

**A host with a batch due may send as fast as it needs, unless every host's answers have just become slower.** It is in `crates/disk/src/policy/floor/`.

- The need is what logs all that the host holds in 1.5 s. So the floor sends nothing that wouldn't be sent anyway.
- A queue is new, and spares nobody. Heartbeats carry how far the quickest answer has risen in each of the last four ticks, on the host where it rose least.
  The rise is measured against that host's own last 1.5 s, so neither distance nor an old estimate matters.
- While there is a queue the floor is off. A real queue drains, and a longer path counts as usual after 1.5 s.
- Each queue cuts the host's allowance to 70%. It grows back slowly at first, and then by up to 12 times in a second.

So the capacity is measured as TCP measures a link's. No host holds a figure for it, and there is no setting. It needs no count of hosts or cells, since all of them meet the same queue.
Queues that reads make cut the allowance too, so the floor is about what reads leave.

## Options

Each figure is one run of the model. The paths give the oldest unlogged write in s. The others give the p99 of reads in ms, the p99 wait in s, and the oldest unlogged write in s.

| | Uneven; jittery; longer | `burst` | `burst-wide` | `workday` | `morning-few-ops` |
|---|---|---|---|---|---|
| 413b4366 | **97; 65; 52** | 23 / 1.3 / 17 | 24 / 1.3 / 21 | 1180 / 6.8 / 20 | 30 / 11 / 32 |
| 1. Grow while the cell's quickest answer is near the idle latency | **12.5; 13.5; 51** | **103** / 3.0 / 14 | **260** / 3.3 / 21 | 1180 / 9.0 / 16 | 26 / 13 / 32 |
| 2. 70% of a stated capacity, in equal shares | 8.4; 6.5; 6.5 | 19 / 1.3 / 18 | 20 / 1.1 / 20 | 1180 / **19** / 16 | **181 / 24** / 11 |
| 3. Rests, and each host may double its rested latency | **11.6; 19; 11.5** | 26 / 1.3 / 18 | **481** / 6.2 / 15 | 1180 / **16 / 23** | **151 / 23** / 15 |
| 4. Rests, and hosts pool whether those relieve the array | **12.9**; 8.4; 8.4 | 28 / 1.4 / 16 | **276** / 3.1 / **27** | 1180 / **20** / 14 | **204 / 26** / 8.4 |
| 5. Both of those | 9.5; **11.5**; 9.5 | 26 / 1.4 / 18 | 65 / 1.4 / **33** | 1180 / **21** / 15 | not run |
| 6. The same, remembering "full" for some seconds | **13.5; 15.5; 12.5** | 25 / 1.3 / 16 | **358** / 3.8 / **33** | 1180 / 8.0 / **29** | 33 / 16 / 33 |
| 7. The rule, halving at each queue, with a narrow margin for jitter | **19; 20**; 7.5 | 34 / 1.5 / 16 | 26 / 1.1 / 18 | 1180 / 6.8 / 19 | 29 / 9.3 / 31 |
| 8. The rule, cutting to 70%, with a wide margin | 8.1; 7.5; 7.5 | **63** / 1.7 / 17 | **109** / 1.7 / 21 | 1180 / 8.5 / **24** | 48 / **23** / **35** |
| 9. The rule, halving, with a middling margin | 7.9; 8.5; 8.5 | 43 / 1.5 / 16 | 48 / 1.2 / 20 | 1180 / 7.1 / 19.5 | 29 / 9.7 / **34** |
| **As built:** cutting to 70%, with that margin | 8.3; 7.5; 7.5 | **57** / 1.8 / 16 | **121** / 1.9 / 21 | 1180 / 8.5 / 19 | 40 / **16.5** / 30 |

The last two rows are on a later commit, whose batches have no separate flush. Rows 1 and 2 are earlier prototypes.

**A stated capacity (2)** must be right. At 150% of the truth, `burst` had a read p99 of 553 ms, and an array that slows down would do the same.
At 40% of the truth `workday` waited 9.3 s, but the uneven path took 11.5 s. A measured peak of completed ops was only reasoned about: a site that starves has a low peak, and so stays starved.

**Rests (3 to 6)** were my first guess. All hosts slow down for a fifth of each second or two, by the time of day. A queue then shrinks, and a path doesn't.
That failed for three reasons. A host with five requests a second has one answer in a rest, so its estimate is noise. A queue that is longer than a rest hardly shrinks, so it passes for a path, and grows further.
And the rests themselves cost the full array 2 to 10% of its time. Sixteen tunings of 3, and five of 4, cured none of that. The last design is in [trials/rests-in-the-pacer.patch](trials/rests-in-the-pacer.patch).

**The quickest answer (1)** was nearly right. It compared with the idle latency, so a longer path was a queue for ever. And it had no memory of the last queue, so it made the next at once.

**False queues (7)** are a trap: a host that was cut has fewer answers, so jitter passes for a queue more often, and it is cut again. Any of three changes ended that on both paths.

| | Uneven | Jittery |
|---|--:|--:|
| Three ticks, 40% of the jitter as margin, a cut to 50%, growth of 0.2 | 19.3 | 20.3 |
| Four ticks, 80% | 8.5 | 8.5 |
| A cut to 80%, growth of 0.8 | 8.4 | 7.5 |
| Four ticks, 80%, a cut to 70%, growth of 0.4 | 8.3 | 7.5 |

The gentlest of these, with all of the jitter as margin, is option 8. It made two rows' oldest writes older. The rule as built has 75% as margin.
It also wants answers in each of those ticks, so that a lone starved host finds no queue.

**Halving (9)** passed the three rows, and I nearly kept it. But it failed on three hosts with a jittery path: 10.6 s at a fifth of the array's capacity, and 13.1 s when that fell from 4,500 to 1,800 ops a second.
As built, those give 8.6 and 9.6 s. The margin hardly matters there.

One known issue went with it: among 120 overloaded hosts, Jain's index of the writers is now above 0.95 for all four seeds of its test.

## What could not be deleted

The floor is off on a full array, so it doesn't replace the late hosts' fixed share. Without that share, and with no floor, the oldest write of `burst-wide` was 27.6 s old, and not 20.7.
The awaited hosts' share and the weight of urgent writers were not switched off and measured.

## What it costs, and what is left

- **Reads on a full array are slower,** since the floor finds the capacity by making a short queue every few seconds. Their p99 goes from 23 to 57 ms in `burst`, and from 24 to 121 ms in `burst-wide`.
  The p99 wait goes from 6.8 to 8.5 s in `workday`, and from 10.6 to 16.5 s in `morning-few-ops`. Option 9 costs much less, but misses the 10 s.
  A slower return after *repeated* queues might give both, and was not tried.
- **A lone heavy writer is a little late when its path begins to jitter.** The next section has the causes. Its test is expected to fail.
- Sites of several cells were not played.

## The whole scoreboard, against 413b4366

**The aim that no row's oldest write gets older is missed.** These figures include the other changes since 413b4366, and nobody has told their shares apart.
One is that a write now counts as unlogged until its record is written. The wider batches of the next section are not the cause in the five rows that were also played without them, which are all of these but `login`.

| Row | Oldest unlogged write, s | p99 wait, s | Read p99, ms | Write p99, ms |
|---|--:|--:|--:|--:|
| `stream` | **15.0 to 26.2** | 113 to 128 | | 220 to 340 |
| `burst-wide` | **20.7 to 28.3** | 1.26 to 2.21 | 24 to 145 | 471 to 291 |
| `login` | **29.1 to 34.0** | 42.9 to 55.8 | 17 to 29 | 395 to 502 |
| `morning-few-ops` | **32.0 to 34.5** | 10.6 to 18.4 | 30 to 36 | 61 to 109 |
| `workday` | **19.6 to 20.7** | 6.80 to 9.56 | 1180 to 1196 | 692 to 709 |
| `burst` | 17.0 to 15.2 | 1.32 to 2.06 | 23 to 82 | 245 to 232 |

The oldest write is also older in `write-burst` (5.49 to 5.86 s), `moves` (10.5 to 10.8), `head-rollout` (5.09 to 5.14) and `head-restart` (6.17 to 6.19).
It is younger in every storm row, such as `storm-cold` (15.1 to 11.2), and in `rush` (22.7 to 16.3). These figures are over a quarter worse too:

- The median waits of `workday`, `burst` and `burst-wide` rose by 31 to 76%, and the warm median of `morning-few-ops` by 36%.
- The longest stall doubled in `storm-small`. It rose by 29 to 56% in `storm-restart`, `head-restart`, `patch` and `morning-few-ops`.
- `hot-blocks` has twice the write ops, and `moves` twice the read-backs. Flushes and other writes rose by about 30% in `moves`, `persistent` and `updated`.
- `burst-wide` has 27% more messages, and the busiest driver of `rush` is 29% busier.
- `storm-cold` and `storm-restart` read 34% and 26% more again, and the reads of disks' own blocks in `morning-few-ops` went from 115 to 213.

## A lone heavy writer

At 56 MiB/s on the jittery path, one disk's oldest write reached 13.6 s and was still growing, against 26 s with no floor. The first guess was that the jitter passes for a queue.
A trace of the pacer showed that this is rare. The floor stood at about 4,500 ops a second and the window at 128 ops, but at most 64 ops were under way.
The store had only 16 of a batch's writes under way, and then 16 of its samples. So a batch of 64 MiB took about 29 round trips, and a disk's batches follow each other.
The same limit made four writers late on an array that slows down, once a write counted as logged only with its record.

These are the oldest unlogged writes in s, checked once a second. That can understate them by a second, so the tests now check ten times as often.

| Requests under way | The lone writer | Four writers, and the array slows down |
|---|--:|--:|
| 16 | **12.9** | **10.6** |
| 32 | **11.6** | 9.2 |
| **64, as built** | 9.98, and **10.4** between the checks | 9.6 |
| 128 | 9.98 | 8.6 |
| 64, and a window of up to 256 ops | 9.98 | 9.6 |
| 64, and a floor for every batch, however young | 8.9 | 8.2 |

The lone writer now keeps up, and settles at under 8 s. What is left comes once, when the jitter begins. Its batches are cut by their size, and so are young, but the floor
waits until a write is 5 s old. It then starts from 16 ops a second, and takes seconds to grow. The last option cures that. It was left out because it also turns the floor on
wherever buffers fill, and what that costs reads on a full array is not known.

## The warning

`status` had no rule for late writes, and the alert had a fixed 30 s that each dip in the age set back. Now each host reports a limit, 5 s above its `redo.interval`.
`status` warns as soon as a write is older. The alert looks at the greatest age of the last 150 s.
