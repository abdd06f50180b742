# Compressing cached blocks

Real boot blocks shrink 1.7 times under LZ4. I measured what that costs (f1f868c, `lz4_flex`, each block on its own, on
35,984 blocks of programs and libraries from a Debian machine; best of five passes, on a busy machine), and what it could
gain, by giving the model of `storm-small` 1.7 times the memory at no cost. I did not build a compressed store.

| For one block | |
|---|---:|
| Ratio | 1.70 |
| Copy | 0.4 µs |
| Hash and store | 2.1 µs |
| Decompress | 1.8 µs |
| Compress | 8.5 µs |

| Memory for the cache | p99 wait | Median | MiB between hosts |
|---|---:|---:|---:|
| 400 MiB | 7.21 s | 0.235 s | 39,975 |
| 680 MiB | 7.18 s | 0.227 s | 15,483 |

The slowest desktops wait for the array, and prefetch hides a remote hit from the others, so more room buys no time.
It would save six million block transfers, and add a decompression to each of nineteen million block reads: 35 s of CPU,
on the path that a guest waits on. That is about what the transfers cost. On the wire alone, 8.5 µs of CPU would save
1.3 µs of a 10 Gbit/s link.

Blocks stay as they are (a6e3c3d). It is worth another look for a fleet whose working set doesn't fit the whole pool,
where a miss costs 5 ms and not a round trip: compress kept blocks that have gone unused, and leave the copies alone.
