# Read-ahead on a cold pool

This is how it was up to 5d7203d. The rule for the reach still stands; [boot-traces.md](boot-traces.md) says what became of the rest.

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

**The model was wrong about the array** for all these figures. It let an op's 5 ms overlap its time in the queue, where the
stand-in adds them. I had blamed the hosts' CPU for the gap between 7.5 s and the 9.7 s of real processes. Corrected
(34ef7e5), the model gives 8.3 to 8.7 s, and the best k is still flat from 1.5 to 4.

**Jitter is not a queue.** On 120 real machines that rule left the array at 1,500 of its 20,000 ops a second: a few slow
reads in a hundred pin k to its floor. Now the array has a queue only if *every* read of a round is slow (4d607f4).

| p99 | `storm-small` | 20,000 ops, 2 ms of jitter, 1.1 ms round trip |
|---|---|---|
| Each read by itself | 7.26 s | 9.96 s |
| Rounds of 8; k falls to 30%, or grows by 15% | 8.00 s | 6.28 s |
| **Rounds of 6; k falls to 20%, or grows by 5%** (58becff) | 7.41, 7.00 s | 6.63, 6.48 s |

**Nor is a long read.** On 120 machines the array was still only 17% busy. A whole page took 9.4 ms there and one window 7, so
bold read-ahead made itself look like a queue. A read is now allowed up to half as long again by its length, and the threshold
is 1.4 (07abbf4). Counting only short reads did as well on twelve machines (p99 31.3 s, from 33.2 and 34.4), but a host that
serves only streams would never have backed off. In the model `storm-small` pays 0.5% for it.

On real processes sharing a very busy machine, the floor hardly matters. For the first 14 s of `storm-small` (a3a7ab6), p99
was 13.3, 12.2 and 12.4 s with a floor of 1.5; 12.7, 14.1 and 12.9 s with 4; and 11.8 and 12.6 s with 10. There the hosts'
[CPU](boot-order.md) is the limit.

With the hosts no longer the limit (3389be9, one run each with one seed, on 24 cores of a Xeon that had other work):

| k | `storm-small`: p99 | array reads | Debian: p99 | array reads |
|---|---:|---:|---:|---:|
| 0 | 11.9 s | 18,350 | 7.5 s | 12,738 |
| 2 | 9.3 s | 23,817 | 4.4 s | 15,003 |
| 128 | 10.7 s | 35,495 | 3.6 s | 17,615 |
| **By the array's queue** | 9.1 s | about 25,000 | 4.1 s | 15,715 |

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

## Why `storm-small` stays near 9 s

Six streams of misses share an array that needs 6.6 s for their ops alone. More read-ahead saves misses and adds queue. Three
ways to a better bargain, none of which is a commit:

- *Spacing the guesses out,* so that other images' misses slip between them. In the model, at 0.5, 1.2 and 2.5 ms apart: 8.63,
  8.76 and 9.05 s, against 8.66 s.
- *A richer predictor:* a table over distance, the read's length, whether it continues another, and the windows in use,
  trained on half of the Windows trace's pages. On the other half it has 0.59 of the misses for 1.26 times the ops, where the
  rule has 0.58 for 1.29. On Debian it is worse than the rule.
- *Learning from another image* that has the same content and is further on. It would spare the wrong guesses of images that
  trail, but none could pass the one in front. I reckoned 7% for a directory look-up on every miss, and did not build it.

## Across pages

On an idle array whole pages are read, and a cold desktop waits about once for each: 10,574 times on the Windows trace. On the
disks where the traces were recorded, files lie together. Also reading the next page leaves 7,181 of those waits for 1.4 times
the pages, and the two next and the one before leave 5,359 for 2.1 times. On Debian it is 1,349, 690 and 397.

The scenarios shuffle pages, so they can't show this. The model can, with `--as-recorded`. One desktop on 120 hosts, with 20,000
ops a second and a round trip of 1 ms:

| Wait, and thousands of ops | Windows | Debian | Windows, shuffled |
|---|---|---|---|
| Within the page only | 71.0 s, 93 | 11.4 s, 11 | 71.7 s, 92 |
| Three neighbours, on each home's credit (54c18a6) | 65.9 s, 141 | 11.3 s, 11 | 71.5 s, 99 |
| The next page, if the reader's host finds that pages cluster | 62.0 s, 129 | 9.7 s, 13 | |
| **Three neighbours, the same** (1819681) | 57.8 s, 186 | 8.7 s, 15 | 71.7 s, 92 |

Credit failed because each of 120 homes sees a dozen of Debian's pages, too few to learn from. The reader's host sees them all,
and can score the guess without making it.

It is done only while the array has no queue. With 40 Debian desktops of six images, the p99 went from 12.3 to 9.1 s at 20,000 ops a
second, from 12.8 to 11.8 s at 8,000, and from 20.0 to 20.2 s at 2,667. It has not been timed on real processes.

## Rows of pages under the one budget

Taking out the three neighbours lost the guest that reads a little of each of several pages in a row. For 2,000 reads of 16 KiB on an idle
array, one in each page of files of four pages:

| | The pages lie together | They lie apart |
|---|---|---|
| Three neighbours (224451c) | 5.9 s, 27,848 ops | 11.2 s, 4,534 ops |
| One budget, and the page after two used ones | 11.2 s, 2,170 ops | 11.2 s, 2,156 ops |
| With more reward for a prompt hit (503e528) | 8.6 s, 20,000 ops | the same |
| **Two pages beyond any page, for a reader that goes through rows** | 5.9 s, 23,904 ops | the same |

First the budget ran dry. Once it paid, a lead of one page from the second page on still left three waits in four. Now a reader gets a lead
of two from the first page on, if six in ten of its latest pages followed a used one. The recorded boots have about four in ten, so this
does little for them, and does not bring back what the three neighbours gave them. Applied to streams too, the rule failed the test that
unused guesses push nothing out, so it ends where a row has used a page's worth of blocks.

In the model, a storm of 100 desktops is the same in every figure with and without the rule. One Windows desktop `--as-recorded` on 120
hosts waits 50.5 s for 108,617 ops, against 51.0 s for 106,024.
