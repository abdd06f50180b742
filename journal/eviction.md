# Eviction, and the share of local copies

A host's clean blocks are *kept* (the pool's one copy; losing it costs an array read) or *copies* (losing one costs a
round trip). Each kind has its own queues. Model figures are from `crates/lab/examples/pool_model.rs`, one run each.

## The policy

All three are in b6dafab (`TRIAL_POLICY`). MiB sent between hosts, which is what the copies' policy decides:

| Policy | `storm-small` | Debian, 25 s | `storm-wide`, 25 s |
|---|---:|---:|---:|
| LRU | 43,184 | 10,814 | 30,457 |
| **S3-FIFO** | 38,427 | 10,128 | 27,628 |
| Admission by aged frequency, as in TinyLFU | 33,877 | 10,207 | 27,263 |

The waits and the array's ops were the same with all three. Frequency wins by 12% on one storm and by nothing on the
others. It needs ageing, and a new image must miss many times before it displaces an old one, so S3-FIFO stayed (dc72b1d).
Some of the 12% came back later by letting only one in four returning copies skip probation, with a probation of a sixth
(58becff): 38,098 MiB against 39,995, at 440 MiB a host.

Two details mattered more than the policy:
- **Who counts as a use.** A third of the reads are unaligned and touch a block twice, and a host may be sent a block as
  an extra and then ask for it. Uses in a row by one disk, or by one host within 8 s, count once.
- **Map pages need the same care.** With a plain CLOCK a scan evicted the boot set's *maps*, and its blocks sat in memory
  with no way to find them (018e310).

## Guests

In `scan` the others' hit rate fell by 13 points with plain S3-FIFO (a small run, on a busy machine). Much of a skewed
working set has been read only once, so it was still on probation when the scan came, and a queue drops its oldest. Now a
block that ends probation unproven while there is room stays as a *guest*. A proven block displaces a guest at once, and
an unproven one only after an hour, so that yesterday's writes don't hold the memory for ever (292845d).

On real processes at full size and on a busy machine, the hit rate then fell by 0.4, 0.4 (58becff) and 0.0 points (4310d1d).
Three earlier runs collapsed, to about 30% of reads faster than the array. Two were before [extras](read-ahead.md) had a
credit for each reader. The third was 58becff itself, while the machine stalled so badly that leases lapsed: the array
read each block 1.5 times, and RSS reached 49.7 MiB over `--memory`. I could not make it happen again, and the model
recovers within seconds from a stalled array, host or network. I suspect that starved hosts keep judging each other
absent, and reading each other's pages from an array that is already full. That is not proven.

## The share

| Copies may take (`storm-small`, b6dafab) | Median wait | Pool requests | MiB sent |
|---|---:|---:|---:|
| An eighth | 0.278 s | 1,304,199 | 70,649 |
| Half | 0.235 s | 795,512 | 41,244 |
| **Whatever is free, and at least an eighth** | 0.236 s | 768,112 | 38,427 |
| Whatever is free, and at least half | 0.234 s | 743,564 | 37,029 |

A floor of half gains 4%, and would halve the pool. So kept blocks come first, down to an eighth.

## Overwritten blocks

Desktops' own destaged blocks are kept too, because `morning` needs them, and they squeeze the copies. By the end of its second
storm half of them were yesterday's, overwritten and dead, and hosts had begun to evict live ones. Now a disk that overwrites a
block of its own map tells the directory, which tells the keeper (34ef7e5). Other disks may share the content, so the keeper
spares a block that has had two users. A shared block that nobody has read yet can be lost this way, for one array read.
Such blocks were dropped at once. They now [stay until their room is needed](overwrite-drops-shared-block.md).

## On real processes

The same choices again, all in 3389be9 behind switches. One run each with the same seed, on 24 cores of a Xeon that had other
work, so the waits are good to about a fifth and the counts far better. `storm-small` is the first half of `morning`.

| | `storm-small`: median | `morning`: p99 | GiB between hosts | Array reads | Debian: median | GiB | `scan`: fall |
|---|---:|---:|---:|---:|---:|---:|---:|
| **S3-FIFO; what is free, at least an eighth** | 0.37 s | 0.59 s | 42 | 61 | 0.29 s | 22 | 0.7 |
| LRU | 0.37 s | 0.56 s | 47 | 33 | 0.27 s | 25 | 6.3 |
| Admission by aged frequency | 0.37 s | 0.79 s | 54 | 1,970 | 0.27 s | 23 | 1.1 |
| Copies may take only an eighth | 0.44 s | 0.69 s | 68 | 109 | 0.31 s | 57 | |
| Copies are sure of half | 0.40 s | 0.86 s | 45 | 22,464 | 0.25 s | 22 | 0.4 |
| Overwritten blocks are kept | 0.39 s | 0.78 s | 55 | 176 | | | |

The cold p99 was 8.7 to 9.1 s with all of them, and 4.0 to 4.1 s on Debian. LRU does as well in a boot, since prefetch hides what
it gets wrong, and fails the scan. Frequency, which had won in the model, lost here. I take it that new blocks, which are
today's writes, can't get past yesterday's, but I rebuilt that policy in a shorter form and did not tune it.
