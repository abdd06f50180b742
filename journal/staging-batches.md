# Staging a heavy writer's batches, and what a flush and an idle guest cost

## Problem

A lone writer that outlasts its buffers got 121 to 138 MiB/s from the stand-in array, where fio gets 602 from the bare array. On the slow mount it got 38, against 127.
That is with writes of 1 MiB, four at a time, on three hosts of 512 MiB and an array of 20,000 ops a second and 5 ms.

The pacer allowed about 8,000 ops a second, or 500 MiB/s. But a disk did one thing at a time. For a cut of 17 MiB that was: compressing it, its first write, the others, its last write,
the read-back at its seam, and then its samples. Every eighth batch also waited a dozen round trips for a checkpoint. The model, which takes no time to compress, gave 276 MiB/s.

## Options

| Option | Verdict |
|---|---|
| Fewer steps in a batch | Built: the read-backs go side by side. That saves one round trip, or two in a new segment |
| Larger batches | Only calculated. One may take half of the buffers, or its writer stalls. With the checkpoints that gives about 400 MiB/s |
| Whole batches side by side | Unsafe. A header proves the batches before it, so one that lands first makes a torn batch pass for a damaged one. The model finds that as `header_before_mark` |
| A later batch's blocks go early, into the same segment | Rejected. A segment's length would no longer show that it has no hole, and no checkpoint could come between |
| **They go early, into a segment of their own** | **Chosen** |
| Writes of 1 MiB | 2% more in the model. They would halve the samples twice, but a mount with a shorter `wsize` splits them, and D2 would then see only some of the parts |

## The design

A *staged* batch has blocks and no header, so no reader finds it. Its headers follow once it is the oldest, with the same read-backs as before. So D2 is unchanged, and the format too.

- Room is left for the header with the longest trail. A shorter one is padded with zeros, which every earlier release ignores.
- Positions must rise, so four file numbers are left below each staged segment for checkpoints and small batches. If those run out, the batch is written again.
- Sweeps spare all files from the lowest of those numbers on (S11).
- A disk stages only if it holds most of its host's buffers, the array has plenty of room, and the pacer would send a cut within 32 round trips.
  Without that last limit, the oldest write of `stream` was 19.5 s old, and not 15.5. I did not find out why.

`store.cc` has the rule as `staging=1`, with three planted bugs. Its searches of 4.1 and 3.3 million states, with a takeover and with a home volume, found nothing. One with two takeovers and a rescue was not run to its end.
In the simulator's trials, between a sixth and three quarters of all segments are now staged.

Two smaller changes are for files. Linux makes writes that lengthen a file one at a time, on FUSE at least, so the farthest write goes first. And it makes a folder's look-ups one at a time, so read-backs that wait together share one.

## Figures

| The model's lone writer | MiB/s |
|---|--:|
| Before | 276 |
| Staging, and read-backs side by side | 512 |
| That, and a target of at least a millisecond for the queue while buffers fill | 560 |

On real processes it has only been run on a machine with over twice as much work as cores, for 5 s each, in turn, and as a build with debug assertions.

| MiB/s | 413b4366 | Now |
|---|--:|--:|
| The stand-in array | 129, 87, 87 | 186, 135, 148 |
| The slow mount | 40, 40, 38 | 124, 102 |

So the aim of 540 MiB/s is met only in the model, whose writer has 1 MiB in flight and whose cores take no time.

## A durable flush

It needs its write, the read-back and the record, in turn. It also waited for the deletion of the record before, which it no longer does.
On a plain disk, each pass of write-back ended with a checkpoint, which gave the next pass its work. So from the first checkpoint on, most flushes waited for one. Passes now rest for 5 s while flushes are durable and nobody waits.

| Round trips for a flush | Layered | Plain |
|---|--:|--:|
| In virtual time, where each request is one | 3.4 | 3.5 |
| The same, without the rest | 3.4 | 5.0 |
| On the slow mount, before | 14 | 44 to 50 |
| On the slow mount, now, on a busy machine | 10 | 10 to 11 |

So the aim of 4 is missed on files. That mount remembers no name in a disk's folder, and syncs the folder after a create. NFS should take five or six, which was not measured.

## Idle guests

Each idle guest's folder is listed every 6 s, which is 0.43 ops a second, and 8.6% of the array for 4,000 guests. Letting folders take turns, three in 6 s, came to 0.8% by calculation.
That was built and taken out again. A fault of one folder took up to 70 s to show with 33 guests. But a layered disk's folder is its volume, and the manual promises 11 s for a hung volume (P52).

A host's own 8.6 ops a second, or 5% for 120 hosts, are unchanged. Most of them are the writer's looks for a fence and the listings for `recover`, whose intervals other hosts rely on.
So idle hosts and guests still take 14%, and the aim of 2% is missed.

## Not done

- Read-backs are a tenth of the ops in `login`, and D2 needs one for every two writes.
- A record takes a create and a delete, where a rename would do. That needs a new request, since `Rename` also succeeds if its file is gone. It would save about 4% of the ops in `workday`.
