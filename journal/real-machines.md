# What separate machines showed

One machine hides the network: its round trip is a tenth as long, and steady. The figures are in
[results-fleet.md](../docs/results-fleet.md); this is what they changed.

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

## Wrong guesses

- I blamed the pacer for an array that stayed at 12,000 ops a second. Much of that queue was real: the stand-in's machine was
  near its limit.
- I called 310 GB between hosts waste, since 99 GB would give every host every block. But a host holds only about half of the
  boot set, so most of it is blocks that were evicted and wanted again. A host with room for all six images would save it.
- The rehearsal had one etcd member. With three, each machine made up its own cluster token, and 120 hosts waited for an etcd
  that never formed (`312b95b`). A rehearsal should be small in numbers, and not in kinds.
