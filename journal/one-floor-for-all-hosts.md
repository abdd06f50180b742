# One floor for all hosts

## Problem

[On 120 hosts](the-whole-storm-against-0.3.0.md#the-full-link), some logged almost nothing for 140 s after the array's link had been too narrow, while others caught up.
All of the worst had lost a connection and taken detours, so we first suspected those. That was wrong. The model loses no connection, and shows the same.

There 120 hosts needed about 5,900 ops a second. The array took 4,400 for 40 s, and then 7,500. Its queue grew to 2 s. The median host was in time again after 28 s,
and the worst write grew 105 s old. A trace of that host showed three causes.

- **The queue ratcheted up.** [The floor](a-floor-that-backs-off.md) took the lowest latency of the last 1.5 s for the path's, so a queue that lasted became usual.
  Windows then grew by half in each tick, though an answer took ten ticks. At 2 s hosts hedge, and connections time out. So the detours were an effect.
- **Each host had its own history.** One had 128 ops under way, and the next had 0.2 and waited 30 s. Nothing drew them together.
- **Falling behind made a host cautious.** With 15% of its buffers full it counted as crowded, and tried in rounds. Those failed in the others' queue, and it then waited up to 32 s even at an idle array.

## The rule

It is in `crates/disk/src/policy/floor/`. The waits, the rounds, the proven windows and the search for new queues are gone.

- **All floors rest together,** at a quarter of their pace, for 150 ms or 2.5 latencies in every 2 s. A queue drains in a rest, and a path doesn't.
- **The floor grows while answers take less than twice as long as in the last rest,** and shrinks otherwise. Near the idle latency it tolerates less, down to nothing. Hosts pool that figure in their heartbeats.
- **In each tick a host moves halfway to the share of their needs that its neighbours get.** The need is its backlog. So whoever is furthest behind sends the most, and no history lasts a second.
- Above a latency of 0.5 s, all floors together shrink to 128 ops.
- Hosts rest by the most advanced clock that they have heard of. Without that, clocks 2 s apart gave reads of 1.7 s. Cells don't hear each other, so they need clocks that agree.

[Rests had failed before](a-floor-for-logging.md#options). Now they slow only the floor, so a full array stays busy. And the shared share averages out each host's noise.

The pacer's mean also changed. Above 0.25 s, any answer that is four times as quick halves it. Before, a host that had only read-backs to send kept a mean of 1.2 s for 6 s.

## Options

A run of the model took four minutes. So these come from a small program that drove only the pacers, against a queue, in 2 s for 22 loads. It is not kept, and its figures are rough.
*Narrow* is the load above on a jittery path. *Full* is 120 hosts that write ten times what the array takes. Each is the first of two or three seeds.

| | Narrow: the oldest write, s | Late until, s | Read p99, ms | Full: read p99, ms | Array busy, % |
|---|--:|--:|--:|--:|--:|
| Before | 47 | 69 | 2,670 | 55 | 92 |
| No floor | 94 | over 100 | 83 | 29 | 94 |
| 1. Half the pace for 0.4 s in each second, with no shared share | 64 | over 100 | 619 | 516 | 96 |
| 2. With the shared share | 44 | over 100 | 904 | 81 | 86 |
| 3. Rested answers are those around the rest's end | 43 | over 100 | 143 | 127 | 79 |
| 4. Less tolerance near the idle latency | 36 | over 100 | 128 | 60 | 86 |
| 5. Short, deep rests and a low gain, from a search of 22 constants | 24 | 69 | 238 | 52 | 92 |
| **As built** | 26 | 74 | 232 | 39 | 92 |

**What failed**

- A rest that is shorter than the queue shows nothing: the queue's mean is the same while it falls and while it rises.
- A tolerance of 0.9 was more than a rest could undo, so the window grew for ever. So did one that grew during long rests, when no answer can object.
- A floor that was off above 0.5 s starved hosts whose array merely answers slowly. Judging by the quickest answer instead let queues reach 4 s.
- Comparing the others' shares with the host's own of a tick before was unstable. Growing faster after good answers gained under a second, and made queues.

## The result

These are single runs of the model. Those marked ¹ are from just before the pacer's mean and the limit at 0.5 s changed.

| Before; now | Oldest unlogged write, s | p99 wait, s | Read p99, ms |
|---|--:|--:|--:|
| `storm-cold`¹ | 16.8; 9.7 | 8.62; 8.83 | 13; 13 |
| `login`¹ | 28.8; 26.7 | 49.1; 39.9 | 20; 23 |
| `morning-few-ops`¹ | 32.7; 26.9 | 17.6; 13.4 | 31; **52** |
| `burst-wide` | 20.5; 12.9 | 1.32; **1.69** | 25; **80** |
| `burst` | 7.9; **9.9** | 1.28; 1.24 | 20; 17 |
| `stream` | 30.5; 19.3 | 130; 112 | |
| `path-uneven` | 9.4; 9.4 | 1.48; 1.40 | 109; 111 |
| `path-longer` | 8.5; 7.5 | 0.98; 0.99 | 26; 26 |
| `path-stalling` | 8.5; 7.5 | 1.01; 1.03 | 61; 60 |

The new row `path-narrow` is a shorter form of the load above. Its oldest write is 27 s old, the array is 90% busy afterwards, and all hosts are in time 20 s after it has recovered.
The new test in `crates/sim/tests/pacing.rs` has an array that is too slow from 21 to 41 s:

| Before; now | The worst host's oldest write, s | The median host's | Late until, s | Writes sent twice, % | Read p99, s |
|---|--:|--:|--:|--:|--:|
| 60 hosts, a jittery path | 36; 20 | 16; 19 | the end; 49 | 1.6; 1.5 | 2.0; **2.3** |
| 24 hosts, a longer path | 35; 16 | 8.9; 15 | the end; 47 | 0; 0.4 | 0.3; **1.7** |

Four crowded hosts whose slow array comes back behind a path of 100 ms now catch up within 10 s. They took 18 to 36 s.
On real processes, on a busy machine, `jitter-starves-logging` had an oldest write of 7 s. Two runs just before had 31 and 56 s, when the machine was busier still.

## What is left

- **A path that suddenly becomes much longer passes for a queue until the next rest,** and the floor then has far to grow. From 5 to 250 ms that takes 4 to 9 s, where it took 3. [That has since been fixed.](bugs/longer-path-logs-late.md)
  In the small program, writes grew 10.7 s old behind 200 ms. With a path of 25 to 95 ms and the array 70% busy they grew 11 to 13 s old, against 38 to 53 s before.
- **On a full array the floor now keeps a short queue all the time,** where it made one now and then. That is what the reads of `burst-wide` pay.
  At 422350e9 their p99 was 541 ms with the scoreboard's seed, and 86, 43 and 112 ms with seeds 2 to 4, against 24 ms for 0.3.0. The oldest write was 12 to 14 s old, against 21. The worst seed is not traced.
- **An array that suddenly takes only ten ops a second from each host still gets a queue of 2 s at times.** Answers are then too rare to stop the growth. A mean that learns more from rare answers gave 1.3 s, and is untried in the model.
- Hosts whose buffers fill, on a path of two or three times the idle latency, use only 80 to 90% of the array while they catch up.
- **A full link still carries writes twice.** An early form of this rule ran on 120 real hosts, whose array's link stayed too narrow throughout. Every host logged, and the worst was 1.4 to 1.9 times as late as the median.
  But only 73 to 92% of what the link carried counted as logged, with 713 detours and 933 ended connections. The model loses no packets, and doesn't show that. That run couldn't show catching up either.
- **The hosts that are furthest behind catch up no faster.** In [a second run](the-whole-storm-at-0.4.0.md#a-narrow-link), with the final rule and a quicker machine for the array, every host logged and the backlog fell while the storm went on.
  There were 34 detours, and 94% of what the link then carried was logged. But the worst host stayed about 130 s late until the power-ons ended, while the median went from 89 to 62.

## The heartbeat's bytes

`FloorNews` took the place of `Rises`, with the same four optional words, so the pinned sample of a heartbeat was written anew. That bends the rule that the log's messages are only appended.
No release had `Rises`. A build from before this change still decodes every heartbeat, but each side misreads the other's figures for the floor, which only steer the pace.
