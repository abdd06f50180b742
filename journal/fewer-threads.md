# Fewer threads: removing polling, the request reader and the reply sender

The daemon had three devices that were built for fio's figures against `nbdkit memory`: [polling and the reply sender](event-loop.md), and
[the request reader](write-throughput.md). Those targets were withdrawn, since no desktop makes such loads. The question was whether a
realistic load misses any of the three. None that I tried does, so all three went (fbb58a3, 004a6a9, 4b2fba4).

*With* is 6997261, where polling was already off by default. *Without* is the daemon of 41a2c7e. Both are release builds under the same lab, run in
turn on virtual machines with 8 cores of an AMD EPYC. The machines were noisy, and a difference of a fifth means little.
I did not measure polling again. Its own page shows that it cost 60% more CPU in a storm, and left the p99 as it was.

## The storm

The helpers hardly ran. In one `storm-small`, on all 16 hosts together, the request reader went to sleep 2,680 times and the reply sender 186 times.
The drivers did so 2.3 million times, and used 162 s of CPU. No helper thread used as much as 10 ms.

| `storm-small` | p99 with, s | p99 without | CPU a request with, µs | without |
|---|---|---|---|---|
| Machine A | 25.1, 16.9, 20.0 | 19.3, 17.8, 19.1 | 144, 122, 136 | 135, 127, 131 |
| Machine B | 19.0, 29.5, 14.3 | **39.0, 23.8, 45.1** | 123, 156, 94 | 153, 133, 151 |
| Machine C | 22.0, 24.4, 16.4 | 21.2, 22.8, 17.1 | 130, 128, 125 | 130, 128, 129 |
| A, with `--hosts 5 --desktops 166` | 11.2, 11.0, 11.0 | 10.8, 11.3, 11.4 | 142, 137, 143 | 131, 137, 135 |
| B, the same | 10.6, 10.5, 10.0 | 10.5, 10.2, 9.5 | 120, 98, 118 | 119, 102, 101 |

The first three rows measure the machine. The scenario wants 16 cores, and the generator's p99 lateness was 0.8 to 12 ms. Only one of those 18 runs
drained within the limit. Machine B looked like a real loss, so I added C and the smaller storm, whose lateness was under 0.25 ms. Neither
shows a loss. B's hypervisor had stolen more than five times as much time as A's or C's, and I take that to be the cause without having proved it.

**The target of 96 µs is not shown to be met, and this change doesn't bring it closer.** Threads that sleep cost nothing.

## Single requests and deep queues

| `single-requests`, 4 KiB | With | Without |
|---|---|---|
| Local hit, p50, µs | 124, 120, 127 | 122, 122, 89 |
| Remote hit, p50, µs | 346, 545, 367 | 367, 249, 218 |
| Remote 128 KiB, p50, µs | 684, 766, 823 | 561, 668, 444 |
| Write, p50, µs | 358, 326, 346 | 293, 301, 218 |
| Local hits at 4 x 32, thousands a second | 134, 112, 129 | 140, 129, 197 |
| The same, against nbdkit | 1.02, 0.87, 0.94 | 1.00, 0.91, 1.06 |
| Their CPU, µs | 8.5, 9.1, 9.2 | 6.7, 7.3, 5.1 |
| Writes at 4 x 32, thousands a second | 39, 38, 73 | 45, 45, 58 |
| The same, against nbdkit | 0.24, 0.24, 0.32 | 0.27, 0.23, 0.24 |
| Their CPU, µs | 47, 54, 36 | 38, 42, 34 |

No helper takes part at depth 1, so the first four rows show the noise. The next table is of fio on another machine, for 3 s a job, with four hosts
of 4 GiB. Reads are of a cached clone of 1 GiB, and writes go to 128 MiB of a disk of 64 GiB. "4 x 32" is four connections at depth 32.

| fio | With | Without |
|---|---|---|
| Reads of 1 MiB at 4 x 32, MiB/s | 2,246, 2,548, 2,389 | 2,605, 2,314, 2,167 |
| Reads of 128 KiB at 4 x 32, MiB/s | 2,220, 2,035, 2,391 | 2,890, 2,357, 2,022 |
| Reads of 128 KiB at 1 x 1, MiB/s | 1,007, 869, 843 | 1,131, 794, 952 |
| Reads of 16 KiB at 4 x 16, thousands a second | 153, 143, 124 | **125, 90, 101** |
| Writes of 4 KiB at 4 x 32, thousands a second | 76, 79, 65 | **78, 53, 57** |
| A database: 8 KiB at 1 x 16, 70% reads, thousands a second | 23.3, 21.6, 21.6 | 22.8, 22.5, 28.7 |
| A copy: writes of 256 KiB in order at 1 x 4, MiB/s | 307, 327, 293 | 519, 406, 448 |

## Why they went

**What is lost** is about a quarter of the peak rate of small requests, when several connections keep deep queues on one host. On a machine with many
idle cores the request reader had [gained more](write-throughput.md): 118 thousand writes a second against 76. In a storm the helpers
hardly run. A server that needs over 50,000 writes a second from one host would miss the helpers.

**The surprise** was the copy, which is a load that real guests make. It is 1.5 times as fast without. I suppose that the request reader handed over
132 KiB at a time, and paid two wake-ups for each. I did not profile it.

The daemon loses two threads, the constants that decided when to use them, and the states in which a socket or an outbox was on loan.
R9 and R10 no longer have to account for bytes that another thread has read.

`host.polling` is still accepted, and draws a warning. Refusing the key would have been as clear, but would stop an upgraded host over a line that does no harm.

## Comparing two builds

`blockpool-lab results --before` used to know one commit, and a second list of measurements for it. It now plays any measurement with any
two builds (3ef4f34). One lab for both builds would be the fairest, but it can't index another build's images, and that would hide what an index costs or gains.
So a build that makes indexes is played by its own lab, and any other by the newest.

Its first runs were one each on the same 8-core machines, with 0.1.0 against db5de67. The scenarios `own-files` and `unaligned` are new.

| p99 wait, s | 0.1.0 | db5de67 | |
|---|--:|--:|---|
| `workday --spread 40s` | 9.8 | 41.8 | |
| `storm-head --start restart --vary --memory 4GiB` | 62.9 | 25.0 | With the usual 8 GB a host, the machine ran out of memory |
| `unaligned` | 1.9 | 4.5 | The array's read ops were 95 and 104 thousand |
| `own-files` | 1.7 | 2.1 | They were 42 and 173 thousand, and the downloaders waited 9.9 and 6.1 s |

The generator was 2 to 4 ms late in `own-files`, and 2 ms in 0.1.0's `unaligned`, so those waits are rough. In `own-files` the reads of anything but images rose
from 2.2 to 10 GiB. The desktops wrote 11.6 GiB, so it is probably the downloads being read back from the redo logs.
