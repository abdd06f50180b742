# The switch, in the storm model

The new core had never seen a storm. Its first run in the model was worse than the redo log in most rows that write much: `burst-wide` 9.1 s against 1.2 s,
`moves` 26 s against 11.5 s, `workday` 12.9 s against 7.3 s, `login` 64 s against 55 s, and `write-burst` drained in 293 s against 44 s.

## The model

Hosts run the real store. The array keeps every byte of headers and maps, and each guest's block as the eight bytes that it repeats. Nothing is compressed.
Each operation and each started 64 KiB is an op. After the drain the store's own reader must find every written block. Disks are still open then, so closing them isn't counted.
Disks that aren't clones are volumes that have just been adopted, so their fingerprinting is counted.

## The changes

Each figure is from one run (`moves`: two to four), on the code of that moment. Only those marked *alone* differ in one change. The others were made together, and the gain is put down to the change by its mechanism.

| Cause | Change | Gain |
|---|---|---|
| Every late host had 8 ops in flight. In an overload all are late, and reads wait behind them | Late hosts share 16, and learn from heartbeats how many they are. A lone one has 8 at any size | *Alone*, with 32, 16 and 8: `workday` 8.25, 7.45 and 7.35 s, with writes unlogged for 18, 20 and 24 s |
| A write of 1 MiB queues behind itself, which passes for load | Writes of 256 KiB, and upkeep reads of one op | *Alone*, the writes: `stream` 124 to 102 s, `burst-wide` 1.73 to 1.45 s |
| Nothing was logged before 5 s, or until writers were slowed | Large logs go once the buffers are 15% full | *Alone*, at 30%: `burst` 1.65 to 1.01 s, `write-burst` 5.79 to 5.37 s. `burst-wide` loses: 1.38 to 1.45 s |
| The pacer sped up only for writers that were slowed | It counts all writers from that mark on | *Alone*: the slowest writer of a tenfold burst gets 91% through, from 78% |
| A batch's turn cost nothing, so all were cut at once and stayed small | It costs two ops | *Alone*, on 120 hosts: read p99 55 to 30 ms, and 60% more writes for the slowest |
| Floods of logged blocks evicted what desktops read | They stay out of the pool | `burst-wide`: 18,096 to 283 MiB on the pool's links |
| Fingerprinting 1 GiB came before a write-back, and filled the array | It takes only idle time, and gives way to a write-back that is awaited | `write-burst` drains in 51 s, from 293 s, and `moves` in 5 s, from 121 s |
| A drain's write-back went before batches | It comes after those that are due | `write-burst`: unlogged for 7 s, from 31 s |
| Admission knew no pace until a batch had ended | It starts from the pacer's | `own-files`: the longest stall 1 s to 0.15 s |
| Blocks went by fingerprint only within 2 s | Also if the owner has them already | `morning-few-ops`: from 3,968 MiB on the logs' links |

Writes of 128 KiB were better still for reads. But each write must be read back (D2), which then cost half as much again. One read across the seam now checks two writes, so 256 KiB costs an eighth.
Counting a host with one to three writers as ten made shares unequal (0.82). Counting each as 16 made reads wait. So the first few count three times.

A log keeps its age when its disk moves. A hung request leaves the window after ten usual latencies. A light writer takes at most half of the room that is left, and may overdraw its credit a little.
The split of memory, widened reads and telling the pacer of misses were not built, since no row asked for them. A disk that always has a write-through waiting is never fingerprinted.

## Timeliness

`crates/sim/src/ages.rs` slows an idle array by up to eight times, with and without jitter, among up to 100 hosts. No write is unlogged for 10 s.
On an array that is overloaded, writes still are. The last column below has that, for the old store only where it was measured.

## Every row

Old is 2a92fa1d, whose docs/scoreboard.md has all its figures. Bold is more than a tenth worse. The new figures are from before upkeep reads were cut to one op.

| row | p99 s | median s | longest stall s | read p99 ms | write p99 ms | drain s | read ops | write ops | unlogged s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| storm-cold | 12.6 → 12.4 | 5.08 → 5.03 | **0.208 → 0.605** | 21.4 → 21.2 | 20.1 → 20.6 | 13.9 → 3.13 | 68,957 → 67,641 | 292,598 → 108,736 | 10.8 |
| rush | **11.4 → 13.2** | 7.19 → 7.68 | **1.4 → 2.67** | 11.3 → 10.5 | 999 → 1,004 | 12.5 → 2.7 | 78,150 → 50,508 | 268,790 → 88,603 | 17.1 |
| storm-restart | 2.15 → 2.14 | 1.38 → 1.41 | 0.426 → 0.337 | 1.57 → 1.53 | 16.9 → 17.3 | 6.27 → 3.53 | 30,522 → 30,270 | 87,256 → 32,035 | 9.84 |
| storm-rollout | 1.55 → 1.69 | 1.33 → 1.37 | **0.216 → 0.581** | 1.62 → 1.62 | 16.3 → 17.3 | 3.99 → 2.5 | 16,963 → 18,364 | 85,259 → 31,903 | 9.18 |
| head-cold | 56.5 → 56.2 | 55.6 → 55.4 | 0.043 → 0.038 | 13.5 → 12 | **5.6 → 6.43** | 1.02 → 0.079 | 604,910 → 610,032 | 47,899 → 15,430 | 5.36 |
| head-restart | 11.8 → 9.82 | 11.3 → 8.54 | 0.05 → 0.048 | 5.5 → 3.52 | 2.91 → 2.37 | 0.221 → 0.078 | 301,980 → 304,042 | 42,485 → 13,985 | 6.03 |
| head-rollout | 13.9 → 13.8 | 12.6 → 12.7 | 0.069 → 0.052 | 5.5 → 5.54 | 4.01 → 3.68 | 0.317 → 0.078 | 123,257 → 124,265 | 43,867 → 13,905 | 5.2 |
| storm-small | **10.9 → 12** | 0.477 → 0.47 | 0.198 → 0.173 | **9.28 → 10.8** | **1.15 → 1.37** | 7.69 → 1.3 | 37,587 → 38,826 | 124,289 → 47,158 | 7.6 → 6.3 |
| storm-kill | 11.1 → 12.2 | 0.525 → 0.571 | 1.11 → 1.1 | **13.6 → 19.8** | **1.19 → 1.39** | 11 → 1.31 | 36,814 → 37,287 | 64,673 → 24,881 | 6.83 |
| storm-lag | **11.6 → 12.8** | 0.532 → 0.581 | 0.241 → 0.241 | **19.2 → 25.2** | 60.4 → 60.4 | 0.503 → 0.302 | 34,849 → 34,875 | 63,875 → 24,107 | 6.23 |
| login | 55 → 40.6 | 29 → 29.5 | 5.22 → 3.94 | **11.4 → 17.3** | 453 → 416 | 129 → 7.01 | 117,971 → 78,852 | 425,546 → 157,587 | 34 → 33.2 |
| workday | 7.31 → 8.03 | **6.06 → 6.67** | **1.3 → 1.47** | **1,262 → 1,417** | **26.8 → 1,024** | 49.2 → 3.17 | 68,409 → 60,241 | 170,004 → 49,649 | 36.3 → 24.3 |
| standstills | 2.6 → 2.66 | 1.86 → 1.9 | **0.213 → 0.487** | **55 → 67.6** | **42.8 → 47.4** | 9.62 → 1.24 | 80,483 → 70,336 | 159,994 → 47,513 | 10.4 |
| stream | 117 → 118 | 112 → 112 | 6.25 → 0.72 | 0 → 0 | 492 → 231 | **5.62 → 7.65** | **1,368 → 39,282** | 263,280 → 283,741 | 18.4 → 17 |
| burst | 2.1 → 1.2 | 1.11 → 0.873 | 22.9 → 0.609 | 33 → 29.4 | 831 → 129 | 337 → 4.66 | 89,515 → 30,650 | 903,022 → 82,671 | 46.3 → 13.8 |
| burst-wide | 1.19 → 1.08 | 0.959 → 0.754 | 5.47 → 1.48 | **33.8 → 39.4** | **332 → 391** | 460 → 8.91 | 124,769 → 28,885 | 1,165,087 → 81,862 | 28.5 → 19.8 |
| hot-blocks | 0.776 → 0.763 | 0.744 → 0.727 | 0.176 → 0.135 | 13.8 → 14.2 | 0 → 0 | **0.054 → 0.09** | **12,074 → 17,838** | 8,120 → 4,120 | 0 |
| moves | **11.5 → 16.7** | **10.9 → 16.1** | **0.307 → 0.853** | 31 → 32.3 | **11.4 → 35.3** | **2.9 → 9.27** | **16,103 → 35,203** | **10,973 → 16,301** | 12 |
| morning | 1.34 → 1.36 | 0.445 → 0.407 | 0.074 → 0.068 | 1.68 → 1.14 | **1.52 → 5.57** | 5.19 → 0.16 | 121,296 → 117,389 | 258,376 → 63,970 | 5.57 |
| morning-few-ops | 19 → 12.2 | 10.7 → 4.46 | **0.798 → 0.999** | 115 → 37.4 | 86.5 → 85.5 | 75.1 → 5.72 | 89,166 → 82,525 | 271,389 → 60,129 | 38.7 → 29.4 |
| patch | **0.449 → 0.499** | **0.274 → 0.324** | 0.05 → 0.041 | 0.751 → 0.703 | 11.3 → 6.08 | 2.15 → 0.093 | 34,795 → 34,363 | 88,526 → 5,435 | 5.03 |
| write-burst | 8.91 → 5.67 | 7.41 → 4.85 | 0.306 → 0.192 | 13.5 → 6.01 | 49.9 → 47.9 | **44.2 → 86.3** | **231,972 → 1,027,666** | 881,364 → 886,711 | 10.8 → 5.56 |
| own-files | 1.92 → 1.54 | 1.77 → 1.45 | 0.137 → 0.042 | 19.1 → 10.8 | 8.7 → 1.45 | 0.489 → 0.268 | 131,217 → 106,661 | 211,483 → 206,444 | 5.04 |
| office | 0.501 → 0.501 | 0.344 → 0.337 | 0.054 → 0.051 | 6.01 → 6.01 | 5.63 → 5.7 | 0.739 → 0.208 | 97,603 → 89,351 | 171,382 → 44,257 | 5.66 |
| unaligned | 0.629 → 0.609 | 0.395 → 0.387 | 0.054 → 0.051 | 6.21 → 6.17 | 6.05 → 6.14 | 0.879 → 0.191 | 118,302 → 112,127 | 178,975 → 51,383 | 5.72 |

## What got worse

| Row | Likely cause. None was confirmed by taking it away |
|---|---|
| `moves`, by 45% | Each move copies the unlogged writes and reads the headers since the last checkpoint |
| `write-burst`'s drain, twice as long | It was 48 s before every write was read back. Its write-back is 773,000 single blocks |
| `rush` by 16%, and `storm-small`, `storm-kill`, `storm-lag`, `patch` and `workday` by about a tenth | Logging takes its share while the cache is cold. Before the changes above `rush` took 8.7 s and `patch` 0.38 s |
| `burst-wide` leaves 5.3% of its writes untaken, and left 1.8% | It left 1.75% before every write was read back and the pacer's last changes |
| `workday`'s write p99 | Writes are numbered in order (A4), so they wait behind a partial one whose block is being read. The old core let them pass |
| `stream`'s read ops | The read-backs |
| `hot-blocks`' read ops | Opening a disk looks more and writes less. The sum has grown by 9% |
| `own-files` sends 83% more messages, and `morning-few-ops` and `unaligned` 11 to 15% more of the pool's bytes | Not traced |

## What the trials found

With the real fencing protocol, 8 of 100 trials ended with a plain disk that could never be written back. A host gives up its earlier runs' sessions only as it opens one,
and the new core opened one only to write back. Now every host opens one as it starts.
