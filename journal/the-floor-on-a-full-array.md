# The floor on a full array

[A later page](a-floor-that-backs-off.md) replaces this rule.

## Problem

[The first floor](a-floor-for-logging.md) left three things open.

- A lone heavy writer's oldest write reached 10.5 s when its path began to jitter.
- Reads on a full array were up to six times slower than at 413b4366, and `login` waited 56 s instead of 43.
- The oldest unlogged write had grown older in five rows, and nobody knew why.

The guess for the last was that a record waits behind later batches. That was wrong: records aren't paced at all.
With the floor switched off, every figure was back where it had been. So the floor caused both of the last two.

It was a *rate*. Once the hosts' rates added up to more than the array's, the queue grew until it was noticed, 0.4 s later.
And it grew back after each queue, so it made one every few seconds. Each host's rate also had its own history, so some hosts starved the others.

## The rule

- **The floor is a window:** the need times the *usual* latency. Too large a window makes a queue of a fixed length, and not one that grows.
- **It is a share of the need,** and that share starts at 1. So a late host needn't grow from 16 ops a second, and those that are furthest behind get the most.
- **A queue that drains to near the idle latency shows a full array.** The pacer is right for that. The share falls to a fifth of what fitted, and grows only while the pacer is below it.
- **Elsewhere a queue cuts it mildly,** and repeated queues double the wait before it grows. That leaves an array that is full of reads to the reads.
- **A cut is undone if the latency is still high after 1.5 s.** Then it was the path.
- Near the idle latency, the window rises by a fifth in each tick.
- Late hosts whose buffers fill have equal shares, however few of them are late.

## Options

Each figure is one run of the model, and each line includes those above it unless it says otherwise. `burst` and `burst-wide` give the p99 of reads in ms, and `morning-few-ops` the p99 wait in s.
The others give the oldest unlogged write in s. *Three hosts* are the jittery cases of `crates/sim/tests/pacing.rs`, at their worst over up to four seeds.

| | `burst` | `burst-wide` | `morning-few-ops` | `stream` | Three hosts | `path-jittery` |
|---|--:|--:|--:|--:|--:|--:|
| 413b4366 | 23 | 24 | 10.6 | 15.0 | 26 | 65 |
| The first floor | 82 | 145 | 18.4 | 26.2 | 10.5 | 7.5 |
| No floor | 25 | 22 | 10.1 | 15.5 | | |
| 1. The first floor as a window | 42 | 120 | 21.1 | 29.6 | 11.2 | |
| 2. With waits that double | 38 | 31 | 11.1 | 22.9 | | |
| 3. A share of the need, cut to what fitted | 33 | 25 | 10.3 | 26.6 | **26.6** | |
| 4. In place of the waits, growth only while the pacer is below it | 28 | 44 | | 18.5¹ | **17.0** | |
| 5. That near the idle latency, and waits elsewhere | 26 | 38 | 10.8 | 19.9¹ | **over 11** | **20.4** |
| 6. The ramp, and undoing cuts | | 42 | 11.2 | 15.9 | 9.0 | 8.6 |
| 7. "Near" is 4.5 times the idle latency, and not 3 | | 30 | | | | |
| **8. Equal shares for late hosts, as built** | 19 | 22 | 15.8 | 15.8 | under 10 | 9.6 |

¹ These had [staging](staging-batches.md) on a full array too, which adds 4 s.

**What failed**

- In 3 and 4, a path that began to jitter passed for a queue, and cut the share to a tenth. In 4 it then lay below the late hosts' fixed share, and never grew again.
- In 5, a lucky answer ended that false queue while the usual latency was still the old one, so the array seemed full. Chance queues then doubled the wait up to 30 s. A trace showed both. I had guessed at neither.
- A wider margin for jitter on long paths cured the three hosts, but hid real queues: `burst-wide` had 118 ms.
- With the floor out of the way, 120 overloaded hosts were as unfair as at 413b4366, with an index of 0.91. A host that was late alone got 40 times its share, and made the others late.
  Weighing that share by writers gave 0.92 to 0.97. Taking it away gave 0.98, but 38 s in `stream`. Equal shares give 0.98.

## The result

| Row, as 413b4366; the first floor; now | Oldest unlogged write, s | p99 wait, s | Read p99, ms |
|---|--:|--:|--:|
| `stream` | 15.0; 26.2; **15.8** | 113; 128; 114 | |
| `burst` | 17.0; 15.2; 10.9 | 1.32; 2.06; **1.52** | 23; 82; 19 |
| `burst-wide` | 20.7; 28.3; 17.5 | 1.26; 2.21; 1.29 | 24; 145; 22 |
| `login` | 29.1; 34.0; 26.7 | 42.9; 55.8; 43.6 | 17; 29; 20 |
| `workday` | 19.6; 20.7; 18.1 | 6.80; 9.56; **8.12** | 1180; 1196; 1196 |
| `morning-few-ops` | 32.0; 34.5; 30.9 | 10.6; 18.4; **15.8** | 30; 36; 31 |
| `path-uneven` | 97; 9.4; 8.6 | | |
| `path-jittery` | 65; 7.5; **9.6** | | |

The last figures include other changes of the same days. The lone writer's oldest write is now under 7 s.
`morning-few-ops` waits 11.2 s without the equal shares. With at most two and four times an equal share it waits 12.2 and 15.2 s, so chance plays a large part there. `path-jittery` has little room left.

The constants were tuned on these same rows and tests. Nothing here was measured on real processes under overload, or on a site of several cells.
A host on a path that adds under 20 ms can still take a real queue for a full array. Its floor then needs about 3 s to grow back.

## An array that stands still now and then

[The second whole storm](where-the-time-goes.md) ran with the floor above, and its oldest unlogged write reached 716 s. The array's machine was starved for a moment every few seconds.
That delays every host, as a queue does. So each standstill cut the share and doubled the wait, until the share stayed at its least, a hundredth.
No row of the model had such an array. `path-stalling` now has one, and a unit test of the floor alone gives the same 1.7% of the need.

Three things were missing.

- **A queue that the floor has made comes back when the floor does.** A standstill doesn't. So the first queue cuts nothing, and the floor tries the same share for a second.
- **A floor below the pacer's own window has made no queue,** and is not cut for one.
- **"Near the idle latency" doesn't prove a full array.** A path that adds 9 ms is near it too, and there the floor never grew again. It now grows whenever the host is late, from the pacer's window on.

| Each is one run of about a minute | Oldest write, s: 3 hosts | 10 hosts | 48 hosts | The unit test's share of the need |
|---|--:|--:|--:|--:|
| Before | 19.6 | 10.9 | 10.0 | 1.7% |
| A second try | 19.1 | 10.4 | | |
| Growth while late | 8.7 | 8.2 | 7.9 | 1.7% |
| That, only while no buffers fill | 16.5 | 8.2 | | |
| That, and no cut below the pacer's window | 8.7 | 8.2 | 7.9 | 1.8% |
| All three | 8.7 | 8.3 | 7.8 | 28% |
| **And no ramp or wait for an overdue host, as built** | under 10 | under 10 | | over 50% |

We first built only the second try, since the storm's figures pointed there, and it changed nothing in the model. A trace showed that few hosts starve by the third cause, and many hosts by the first.
Skipping the ramp for all hosts, or for all late ones, took the fairness of 120 overloaded hosts to 0.89. So only a host whose oldest write is two intervals old skips it.

**It costs reads on an array that really is overloaded,** since overdue hosts there keep trying. We chose that, because the other mistake loses minutes of writes in a power cut.
The two can't be told apart without trying, and we found no gentler way to try.

| Row, before and after | Oldest unlogged write, s | p99 wait, s | Read p99, ms |
|---|--:|--:|--:|
| `path-longer` | 14.8; 7.1 | | |
| `path-jittery` | 10.6; 7.6 | | |
| `burst-wide` | 27; 22 | 1.5; **3.1** | 54; **233** |
| `morning-few-ops` | 30; 31 | 9.9; **19.7** | 31; **47** |
| `login` | 28; 32 | 43.5; 47.4 | 18; 27 |
| `workday` | 21; 21 | 8.0; **10.6** | |
| `stream` | 16; **27** | 114; 123 | |

An array that stands still about once a second still passes for a full one.
