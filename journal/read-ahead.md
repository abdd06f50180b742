# Read-ahead on a cold pool

The slowest 1% of desktops are the first of each image and those who catch up with them. Figures are from the model
(`crates/lab/examples/pool_model.rs`, which has no destage and no limit on CPU), unless they say otherwise.

I expected them to wait for the array's 2,667 ops a second: the six images need 17,724 ops, or 6.6 s. They don't. One
desktop alone waits 9.73 s, and 9.58 s on an array with no limit on ops, because its misses come one after another at 5 ms
each. So ops should be spent to save misses, up to the point where the array is full.

## Which blocks

Counted on the whole traces, with a script that replays first reads. Ops and misses are relative to reading only the
aligned 64 KiB windows that are asked for (48,010 ops on Windows, 8,374 on Debian).

| Rule, within a 512 KiB page | Windows: ops | misses | Debian: ops | misses |
|---|---:|---:|---:|---:|
| The whole page | 1.96 | 0.37 | 1.37 | 0.29 |
| The whole page, once three windows are used | 1.28 | 0.65 | 1.18 | 0.49 |
| Twice the length of the sequential run | 1.15 | 0.71 | 1.11 | 0.57 |
| A table of odds trained on the Windows trace, above 50% | 1.31 | 0.58 | 1.18 | 0.47 |
| **k blocks forward and k/2 back for each block used**, k = 0.5 | 1.10 | 0.72 | 1.08 | 0.67 |
| k = 2 | 1.29 | 0.58 | 1.18 | 0.45 |

The one-line rule is as good as the trained table. A wrong guess of mine: the array charges for any 64 KiB, so starting
an op at the missing block should beat aligned windows. It takes 56,083 ops on Windows, or 49,897 when it also fills
backwards, against 48,010. Even knowing the future gives only 45,472.

## How boldly

p99 wait. The switches are in b6dafab; three figures are three seeds.

| k | `storm-small` | `storm-wide` | Debian | One desktop, idle array |
|---|---|---:|---:|---:|
| 0 | 9.96, 9.89, 10.11 s | 2.01 s | 6.14 s | 9.73 s |
| 2 | 7.39, 7.12, 7.38 s | 1.17 s | 3.53 s | 6.47 s |
| 8 | 8.34, 7.56, 8.44 s | | | |
| 128 | | | | 4.20 s |
| 16, divided by the array's slowdown to the 6th power | 7.75, 7.10, 7.76 s | 0.81 s | 2.90 s | 5.16 s |
| Bolder for the images with most desktops waiting | 7.04, 7.12, 7.05 s | | | |
| From 1.5 to 128: cut by 30% for each read that queued, else raised by 3% (5561ccc) | 7.30, 6.98, 7.42 s | 0.79 s | | |

No fixed k suits both a full array and an idle one. With 20,000 ops a second, the last rule reads whole pages, and
the p99 of `storm-small` is 3.87 s. It is also held to a credit that right guesses earn, or random reads on an idle array
would each fetch 512 KiB.

Favouring crowded images is what scheduling theory suggests. At first it seemed to gain 10%, but I had stopped the model
at 12 s, which left out the very desktops that it delayed. Run to the end it gains 3%, and the worst desktop loses 10%. It went.

In the model, about 7 s is close to the limit for `storm-small`: the array is full for the whole of that time. Doing much
better would take knowing the boot order or the images' maps beforehand, which a cold start rules out.

**Jitter is not a queue.** On 120 real machines that rule left the array at 1,500 of its 20,000 ops a second: a few slow
reads in a hundred pin k to its floor. Now the array has a queue only if *every* read of a round is slow (4d607f4).

| p99 | `storm-small` | 20,000 ops, 2 ms of jitter, 1.1 ms round trip |
|---|---|---|
| Each read by itself | 7.26 s | 9.96 s |
| Rounds of 8; k falls to 30%, or grows by 15% | 8.00 s | 6.28 s |
| **Rounds of 6; k falls to 20%, or grows by 5%** (58becff) | 7.41, 7.00 s | 6.63, 6.48 s |

On real processes sharing a very busy machine, the floor hardly matters. For the first 14 s of `storm-small` (a3a7ab6), p99
was 13.3, 12.2 and 12.4 s with a floor of 1.5; 12.7, 14.1 and 12.9 s with 4; and 11.8 and 12.6 s with 10. There the hosts'
[CPU](boot-order.md) is the limit.

## Extras

Read-ahead left its blocks on the home, so the first desktop still paid a round trip for each read. On separate machines
with a round trip of 1.1 ms that is a large part of the wait. Now a host that reads a page for the first time also asks
for *extras*: what other hosts have used of it, and what the home is reading ahead. No read ever waits for them alone.

| `storm-small`, first 32 s, 1.1 ms round trip (0b52886) | p99 | MiB between hosts |
|---|---:|---:|
| No extras | 9.26 s | 20,237 |
| **After a read of two blocks or more** | 7.85 s | 25,578 |
| After any read | 7.65 s | 27,391 |
| Also old read-ahead that nobody has used | 7.97 s | 28,910 |

I had tried them only on boots. In `scan`, each random 16 KiB read of a warm image brought its whole page, and the links
carried 106 GB. A credit for each host still let through 58 GB, because the scanners' streams earned it. With a credit for
each reader (4d607f4) they carry 31 GB, for 32 GB read. Over loopback extras gain nothing that I could measure, and add a
sixth to the bytes.

Single blocks bring no extras, and small reads start no prefetch of a stream, for a second reason besides the bytes.
`hot-blocks` reads block by block, and with whole pages sent ahead nearly all its requests would be first contacts, which
go to 24 homes whatever deputies do. There would be far fewer requests, but spread less evenly. So the even spread that
`hot-blocks` shows holds for small reads; with large ones a home gets a few requests from each host for each hot page.
