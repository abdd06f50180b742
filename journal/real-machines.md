# What separate machines showed

One machine hides the network: its round trip is a tenth as long, and steady. The figures are in
[results-fleet.md](results-fleet.md); this is what they changed.

## A remote hit is not nearly a local one

The first run, `storm-small` on ten machines (`ebc7449`), had a median wait of 7.2 s, against under 2 s on one machine. 44% of
the bytes came from other hosts, at a millisecond for each request. The design had treated the pool as one memory. That put
[fetching along the boot order](boot-order.md) and [extras](read-ahead.md) first. With them, the same load for each host on
120 machines had a median of 1.3 s (`312b95b`).

## Jitter is not a queue

In that run the images took 17 s to load while the array served 1,500 reads a second of its 20,000. Read-ahead shrank at every
slow answer, and on this network enough answers are slow for no reason. It now goes by the least of the last few.

In the full storm this raised the reads of the first 80 s from 2,100 to 3,200 a second, and the p99 fell from 161 s to 151 s,
one run each. I had expected far more: the model showed a third off. The worst desktop rose from 172 s to 238 s, and I don't
know why.

## Far hosts starved

Late in the first full storm, some hosts had 840 MB dirty and five minutes old, and destaged 33 times a second where
the mean was 115. They took their distance from the array for its queue. A host now bears a longer queue as its oldest dirty
block ages (`906ee79`, [pacing.md](pacing.md)). Peak dirty data fell from 59 to 35 GiB and the drain from 193 s to 98 s, though
a cheaper timer in the stand-in array came in between as well.

## Where a cold miss goes

The bulk lane, hearsay and computed deputies took the full storm's median from 17.6 to 13.5 s, and its p99 only from 151 to 150 s
(`e9c5a19`). They make warm reads faster, and the tail is cold ones. So I sampled every machine during the first 160 s, and timed
the array with a probe.

| | |
|---|---|
| The array's queue | 0 ms in nearly every sample, at 1,800 to 3,500 reads a second |
| The array's machine | 0.9 to 2.5 of its 8 cores |
| A read of 64 KiB, on the array's own machine | 5.3 to 5.5 ms |
| The same from a host | median 6.9 to 7.9 ms; p90 7.6 ms at first, and 9 to 15 ms once destage had begun |
| Eight of them at once, a whole page | 9.4 ms, where the quickest single read took 6.1 |
| A round trip between hosts | median 1.4 ms, p90 3.7 ms |
| A host's machine | 0.5 to 1.3 of its 3 cores; yet the driver waited for a core up to half as long as it ran |

Nothing was full. But the ops in each request to the array fell from 2.6 in the first 10 s to between 1.5 and 2.1 for most of the next 130: read-ahead was
backing off from an idle array.

## A long read is not a queue either

Read-ahead saw a queue when six reads in a row took 1.3 times the least latency, which here is 8.1 ms. A whole page takes 9.4.
So being bold looked like a queue, and since boldness falls to a fifth and grows by a twentieth, it is enough for 3% of rounds to look so.

I tried rules on twelve machines, with `storm --hosts 12 --desktops 36 --spread 8s --sample 4`. The builds were `e9c5a19` with
those lines changed, and are not commits. Two runs each; 1.96 ops for a window is every page read whole.

| Rule | Slowest desktop, s | Ops for a window | Median boldness |
|---|---|---|---|
| As it was | 33.2, 34.4 | 1.68, 1.65 | 17, 14 |
| Never back off | 31.8, 31.5 | 1.96, 1.97 | 128 |
| A queue is twice the least latency | 30.7, 31.2 | 1.94, 1.95 | 128 |
| Time only reads of one window or less | 31.3, 31.5 | 1.92, 1.95 | 128 |
| That, at 1.5 times, falling only by half | 30.7, 30.7 | 1.96, 1.96 | 128 |

Any of them takes about 8% off. The rule that went in [allows a read for its length](read-ahead.md) (`07abbf4`). In the full storm,
where machines are busier, the p99 fell from 150 to 127 s and the ops for a window rose from 1.72 to 1.89: one run each, on
the same machines, with a few other changes in between.

What is left is 10,574 new pages for each image, at about 13 ms each. The array's own latency is 5 of those, and the network to it 2 to 4.
No boldness within a page can help further. Only [guessing across pages](read-ahead.md#across-pages) can, which the scenarios' shuffle
hides, or a boot order that outlives the hosts, which a cold run forbids.

## The index halves a cold storm's pace

With boot traces, the index and the redo log (`353de54`), the full cold storm's p99 was 328 s. `5d7203d` gives 172 s on the same machines.
Twelve machines had shown a loss of only 4%, and 11% between an index and none. So a rehearsal can hide most of a cost.

The loss is there in the first seconds, before any desktop has written much, with the array under a quarter busy. So I cut runs short, and counted the reads
that desktops had finished 38 s in. One run each, with 120 hosts, on two sets of machines:

| Build | Set A | Set B |
|---|--:|--:|
| `5d7203d` | 1.77 million | |
| `353de54` (another seed) | 0.68 million | |
| `2fcddea` with the rule of `53d575a` | | 0.94 million |
| That, with no limit on a host's prefetches at the array (not a commit) | | 1.22 million |
| With the limit, and `--index none` | 1.97 million | 1.94 million |

Without the index, the first 180 s of the storm gave at least 179 s on set A. That run was stopped when 43 of its 60 machines had finished, so the
true figure is higher. The index is most of the loss, then, but not all. I have not found which of the index's costs it is. A new page needs its
piece as well as its blocks. My guess at why size matters: each home reads the index's upper levels for itself, and with 120 homes each has a tenth
as many pages to spread that over.

The rest of the tail, in the run of `353de54`:

| | |
|---|---|
| The images were loaded after | about 400 s |
| The array's machine took | 270 to 310 MB/s of writes from 150 s on, nearly all of it logging, at a quarter to a third of the array's ops |
| A round trip to it from an idle machine | median 3 ms, p90 25 ms; 1.6 and 2 ms to a host |
| Reads of the array, a second | about 3,000 until 140 s, and about 1,300 from 180 s on |
| Homes passed by as slow | 14,000 times. An image's block was read 1.32 times, probably for that reason |

With the rule that put misses before late logging, reads held at 2,600 a second, and the p99 was 279 s. But that was on set B, whose array is
easier to reach, and with other changes to the index, so it doesn't show that the rule helps.

## Jitter makes every peer look slow

With no fault, disks changed their peers 7,717 times in the full storm and 6,053 times in `rush`. In the hosts' logs the reason is `TooSlow` for
98% and 77% of them. One host's disks went round the same three peers, twice within 4 s. Each change copies a log, so the links for logs carried 456 GiB
for 323 GiB written, and 541 GiB in `rush`. `5d7203d` doesn't judge speed, and made 9 changes where the new code made about 650. Nothing was lost, but the rule
is too eager for machines that stand still for tens of milliseconds now and then. It is not fixed.

## The model promised a win

With misses that skip the index, no relays and the new rule for slow hosts, the model's cold storm took 0.83 of 0.1.0's time, with no change of
peers or homes. On 60 machines it took [1.18 times as long](results-fleet.md#with-misses-that-go-straight-to-the-array) (30731d1, one run
each), with 164 changes of peers and 2,851 of homes. So the model showed the earlier loss, but it can't show that the loss has gone.

The cause was not found. These are the leads:

- The gap is widest once the pool is warm: 59 s against 33 in the fifth minute. Cold misses don't explain that.
- The machines were short of CPU and network. A read's p99 was 38 to 50 ms, and 19 ms in the model. There, whatever loads the links costs wait:
  the redo log sends each write to the array twice, and 28% of what hosts fetched ahead from each other went unused.
- The busiest host had 1.38 times the mean CPU, against 1.15. Relays were removed on the model's word, and may have been worth more here.
- Of the 164 changes of peers, 131 were for slowness. 130 of all came in one minute, in which 0.1.0 too had half of its own.
- d452201 leaves a lossy home sooner. In the model with harsher noise it makes two to four times the changes of homes. Try without it first.

## Seen and not followed up

- With the fleet powering on in 4 s, the array is 40% busy for 7 s while every buffer is full. Destage has backed off for the
  reads, I suppose, and comes back slowly. The p99 is 18 s, so perhaps a fifth of it is there.
- In a full storm with no fault, disks changed their peers 161 and 205 times. Nothing stalled for over 1.05 s. That is
  [probably five or six hosts that stood still](one-of-each.md#why-disks-changed-peers-in-a-storm-without-faults).
- RSS is level from 200 s on, but for a creep of 23 and 32 MiB in the next twelve minutes. No run was long enough to see it stop.

## Wrong guesses

- I blamed the pacer for an array that stayed at 12,000 ops a second. Much of that queue was real: the stand-in's machine was
  near its limit.
- I called 310 GB between hosts waste, since 99 GB would give every host every block. But a host holds only about half of the
  boot set, so most of it is blocks that were evicted and wanted again. A host with room for all six images would save it.
- The rehearsal had one etcd member. With three, each machine made up its own cluster token, and 120 hosts waited for an etcd
  that never formed (`312b95b`). A rehearsal should be small in numbers, and not in kinds.
- I suspected the machines' congestion control, BBR, of pacing a page out over links that are mostly idle. With CUBIC, and no slow
  start after idleness, the twelve machines gave 31.4 and 30.6 s, against 30.7 to 31.2 s. Polling made no difference
  there either: 30.4 s without it, in one run.
- When the cold storm doubled, I first blamed the pacer for taking jitter for a queue. The queue was real, in the network. I then blamed logging
  for filling it, and a change to the pacer was built on that. Only `5d7203d` on the same machines showed that most of the loss came before any
  writes. The old build should have run first.
- An earlier trial, a merge of unfinished branches that is not a commit, gave 40.1 s cold and 9.0 s after a restart on the twelve machines. I took
  the 40 s for a loss of 30% against this page's 31 s, until `5d7203d` gave 37 to 42 s there.
- I planned the runs by the old drain. With each write crossing a narrow path twice, none of the large runs could drain in the time that I had the machines.
