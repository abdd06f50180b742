# The floor on a full array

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
