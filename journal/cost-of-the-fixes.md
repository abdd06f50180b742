# What the fixes after f928403 cost in the model

Each bug's page has its own costs in availability, formats and protocol. This is the scoreboard with all of them together. None of these figures is from real processes.

## Since 26d3484

Only `patch` has moved by more than the scoreboard allows for chance: its p99 fell from 0.70 to 0.48 s, since [overwritten blocks stay cached](overwrite-drops-shared-block.md). The model leaves out the commands, TCP handshakes and TLS, where these fixes cost something: see their pages. Hosts have two more messages, a note outlines the last header,
and a linked clone's file may have several pairs of slots.

## From 9614435 to 26d3484

Two figures moved by more than the scoreboard allows for chance, both of `burst`: its p99 of writes rose from 844 to 1,163 ms, and its p99 wait fell from 2.43 to 1.33 s.
The model leaves out [the read-back on LUNs](lun-loses-its-cache.md), [the marks in etcd](unawaited-batch-lost-silently.md) and [the waits of first writes](many-connections-wait-minutes.md). The protocol is 14.

## From c113989 to 9614435

These fixes add [a second note for each batch](batch-and-note-lost-silently.md), and notes for busy disks outside a peak. Of the figures that moved by more than the scoreboard allows for chance, 23 got worse and 4 better.
These are the largest losses. Which fix costs what was not worked out.

| Row | Figure | c113989 | 9614435 |
|---|---|---:|---:|
| `morning-few-ops` | Median wait, s | 2.85 | 11.6 |
| `morning-few-ops` | p99 wait, s | 17.6 | 20.0 |
| `morning-few-ops` | p99 of reads, ms | 29 | 153 |
| `burst` | p99 wait, s | 1.47 | 2.43 |
| `burst` | Writes not taken, % | 17.8 | 19.7 |
| `burst-wide` | Longest stall, s | 3.5 | 6.3 |
| `burst-wide` | Writes not taken, % | 0.25 | 3.2 |
| `office` | Read ops | 86,794 | 97,547 |
| `office` | Reads of rings for applying | 6,388 | 17,137 |
| `patch` | MiB written to the array | 2,528 | 2,839 |

## From e21c7e3 to c113989

These fixes add [a note for each batch of a quiet disk](unawaited-batch-lost-silently.md), and [an empty batch for some takeovers](unanswered-write-returns-from-a-saved-log.md). Twelve figures got worse by more than the
scoreboard allows for chance, and none better. Which fix costs what was not worked out.

| Row | Figure | e21c7e3 | c113989 |
|---|---|---:|---:|
| `burst` | p99 wait, s | 1.31 | 1.47 |
| `burst` | Writes not taken, % | 15.7 | 17.8 |
| `burst` | `unfair`, % | 6.1 | 8.3 |
| `burst-wide` | Longest stall, s | 1.9 | 3.5 |
| `burst-wide` | p99 of writes, ms | 238 | 332 |
| `burst-wide` | MiB read from the array | 2,547 | 2,804 |
| `burst-wide` | MiB between pools | 270 | 326 |
| `rush` | Read ops | 58,547 | 66,092 |
| `rush` | MiB read from the array | 1,449 | 1,701 |
| `rush` | Reads of rings for applying | 22,718 | 30,237 |
| `stream` | Drain, s | 4.9 | 7.0 |
| `patch` | MiB written to the array | 2,273 | 2,528 |

The model has no durable flush, which [now takes six round trips](batch-and-note-lost-silently.md).

## From 232fe2b to e21c7e3

These fixes check each block of an image against its index, check each read and round of a volume against a rollback, and hurry a late batch. They are costly: 107 figures of the scoreboard got worse
by more than it allows for chance.

| Row | Figure | 232fe2b | e21c7e3 |
|---|---|---:|---:|
| `morning-few-ops` | p99 wait, s | 3.4 | 17.9 |
| `workday` | p99 wait, s | 4.2 | 11.8 |
| `own-files` | p99 wait, s | 0.90 | 1.92 |
| `login` | p99 wait, s | 35.1 | 55.1 |
| `login` | Longest stall, s | 4.5 | 17.5 |
| `patch` | p99 wait, s | 0.51 | 0.76 |
| `write-burst` | p99 wait, s | 6.0 | 8.5 |
| `stream` | p99 wait, s | 95 | 118 |
| `storm-small` | p99 wait, s | 9.3 | 10.8 |
| `storm-cold` | p99 wait, s | 11.8 | 12.6 |
| `burst` | Writes not taken, % | 0 | 15.7 |
| `burst` | p99 of writes, ms | 1.2 | 877 |
| `burst` | Longest stall, s | 0.7 | 17.3 |

So a tenfold burst is no longer taken in full. Storms after a restart are as they were. Which fix costs what was not worked out, except that the index alone took `workday` to 9.7 s.

With real processes, the checks for rollbacks double what a stream of new data costs beyond writing in place: 1.03 to 1.11 times the ops, of which 0.02 to about 0.055 are reads. Both grow as rounds get
smaller on a busy machine. The test `a_stream_of_new_data_costs_…` allowed 1.1 in all. It now allows that without the reads, and 0.1 for those: 1.2 in all.

The model leaves out etcd's notices on the array, with which [a move takes twice as long](handover-waits-for-notices.md), and on a very busy machine up to 1.6 s.
With fewer than N + 1 hosts, [each read of a clean disk](etcds-side-by-side.md) waits for them too.

## Up to 232fe2b

Two figures moved beyond what the scoreboard allows for chance:

| Row | Figure | f928403 | With the fixes |
|---|---|---:|---:|
| `patch` | MiB written to the array | 1,654 | 1,852 |
| `rush` | The busiest driver, % | 23.8 | 26.8 |

These p99 waits rose by a twentieth or more, which is within it: `head-restart` from 10.2 to 12.0 s, `login` from 32.8 to 35.1 s, `patch` from 0.48 to 0.51 s, and `moves` from 10.3 to 10.9 s.
The longest stall of `login` went from 3.1 to 4.5 s, and that of `write-burst` from 0.25 to 0.40 s. In `head-restart` the median rose from 9.2 to 11.1 s, and the p99 of reads from 3.7 to 5.2 ms.
In `moves` the p99 of reads and writes rose by a sixth, and takeovers read 13% more. In `burst` that of writes went from 0.9 to 1.2 ms.

Which fix costs what was not worked out. Most of what `patch` writes in addition seems to be direct writes, which rose from 3,535 to 5,592.
