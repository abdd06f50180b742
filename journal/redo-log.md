# The redo log

## The problem

Once reads were pooled, writes decided. Destage in place costs the array one op for each scattered write, so with 4,000 desktops powering on
in a minute the p99 wait was 904 s, and a tenfold burst was only 1.4 times faster than on the bare array. And blocks reached a volume out of
order, so after all hosts were killed none of 24 disks was in a state that it had ever had.

A redo log answers both: writes are packed into a ring first, sixteen blocks to an op and in order, and applied later. The rules are R14 to
R18 in [design.md](../docs/design.md). It is a trade, of more ops in all for fewer at the peak.

## Three designs

*In place* is 5d7203d. *Kept* (8545442) logs, and holds each block in memory until it is applied, in up to half of a host's memory. *Read back*
(339b0c8, measured at 5b6c369) holds only an entry. Reading back was built first, and the kept variant made from it.

These are **single runs**, cold, with polling off, three labs at a time on one 32-core machine whose load was 17 to 36. The first of each series, which
was always *read back*, ran while the machine was busiest. The two new columns also have the index and the boot traces, which 5d7203d lacks.

| | in place | kept | read back |
|---|--:|--:|--:|
| `login`: p99 wait | 121 s | 171 s | **45 s** |
| array ops until the last desktop is ready | 408,000 | 541,000 | 215,000 |
| `storm-small`: p99 wait | 9.7 s | 11.9 s | 15.5 s |
| all logged, all applied (the limit is 18.7 s) | –, 6.2 s | 3.3 s, 18.3 s | 3.5 s, 20.3 s |
| array ops | 137,000 | 188,000 | 188,000 |
| `storm-small --spread 4s`: p99 wait | 21 s (published) | not run | 20.5 s |
| the harsher array: p99 wait, all applied | 16.4 s, 45 s (published) | not run | 21.6 s, 88 s |
| `stream --memory 128MiB`: the writers are done | 27.0 s | 56.3 s | 26.6 s |
| all applied, after that | 1.3 s | 4.3 s | 45.7 s |
| array ops | 66,500 | 133,500 | 178,400 |
| `workday --spread 40s`: p99 wait | 9.7 s | not run | 41.8 s |
| p99 of a read | 1.4 s | not run | 8.8 s |
| array ops, with the drain | 177,000 | not run | 234,000 |

`storm-small` fits in memory, so there the two new designs do the same work, and what lies between them is noise.

Keeping loses wherever a peak is larger than memory: it then pays for both writes while the guests wait, and is worse than no redo log at all. So blocks are read back.

In `burst`, the new path (8249e0a, on a machine that was overloaded) took 99.7% of the offered writes, all of them at the end, with a p99 of 31 ms. The quiet
desktops' p99 was 0.99 times that without the burst for writes, and 0.67 times for uncached reads. `burst-wide` was not run.

In `backlog-crash` with 4 hosts of 600 MiB and 4,000 ops a second, a dead host's disks served again after 1.5 s with 324 MB dirty, and after 3.8 s with 635 MB. Half of those disks had nearly all of it.

## What got worse

- **Ops in all.** 38% more in `storm-small`, and 2.7 times as many for a stream. So backlogs take longer to apply: `storm-small` is now at or just
  over its limit, and a two-minute burst leaves about 20 minutes of work, by arithmetic.
- **Reads that miss while the array is full.** In place, a cold host held destage back for 30 s. Logging can't wait that long, and a host whose logging is
  late bears a longer queue. That is the likely cause of the worse `storm-small`, harsher array and `workday`, but it has not been separated from the other
  changes. The short `workday` overloads the array with reads alone, and flatters the old design, which destages little in its first 30 s.
- **Bytes.** Every write crosses the array's link twice. Where that link is the limit, as in the full storm on real machines, the log is a loss
  ([results-fleet.md](results-fleet.md)).
- **Shares are unequal until every backlog is full.** Hosts with few writers take all that is offered while others are slowed: Jain's index is 0.82 on 16
  hosts and 0.70 on 120, where it was above 0.9 and 0.95.
- **A full array.** A disk that only overwrites used to need no new space. Now it can't be drained unless its batch fits.
- **Write-through** takes four round trips to the array, not two.

## Misses before late logging: tried, and taken out

The suspicion above, that late logging holds up misses, was tested. While a host's cache is cold, 53d575a lets lateness and age count for at
most 2 writers in the pacer, and not 48 and 9. Single runs with seed 5, side by side on one busy machine, in the dev profile:

| p99 wait, s | 04d3c4e | misses first | 04d3c4e with `--index none` |
|---|--:|--:|--:|
| `storm-small` | 12.8 | 12.7 | not run |
| `workday --spread 40s` | 41.7 | 41.8 | **9.0** |
| its reads of the array, ops | 82,774 | 83,117 | 42,244 |

It changed nothing there. In the full storm it gave 279 s against 328 s, but on machines whose array was 1.4 times faster. It also lets what a power
cut would lose grow for as long as misses go on. So it went.

**The suspicion was wrong for `workday`: the cause is the index.** No block of an image is served before its page's piece has been read, so a
random read of a cold page costs two ops, and that is more than this array has. Skipping the piece while the array is full and the pool rarely has the image's
content would avoid it, but would serve blocks unchecked, against R13. Reading 16 neighbouring pieces in the same op would keep the rule. Neither has been
tried. `image adopt --no-index` was the way round it, [until it was taken away](unindexed-image-changes.md).

## How a new owner finds the entries

A takeover has to learn where each unapplied block is without reading the blocks.

| option | reads for 100 MB | |
|---|---|---|
| Read the whole chain | 1,600, by arithmetic | |
| Hop from header to header | 270 by arithmetic, one after another | |
| A summary at the end of every 4 MiB | 25, by arithmetic | A second copy of every entry, of no fixed size, that has to agree with batches that are torn or written again |
| The writer's word, in a handover | none | A second protocol, which does nothing for a crash |
| **A header at the start of every stripe of 96 blocks** | at most 500, in at most 12 round trips | |

With stripes, any number of them can be followed at once, and there is only one kind of record and one way to recover. The bounds in the last
row are those of a test in `redo/tests.rs`. A whole handover with 100 MB unapplied takes at most 25 round trips in `tests/corners/redo_log.rs`.
The price is paid at every takeover, even of a clean disk: a flush and two reads more.

Leaving out the writer's word had one cost that I didn't foresee. A note can only pass whole batches, so a disk that kept moving applied the
same large batch from its start every time, and its write-through guest never got an answer. The writer's map already travels with a handover,
and lists exactly the blocks that it has flushed on the volume. So the new owner drops those entries (41086ca).

## A torn batch can come back

The rules as first drawn up let a new owner simply overwrite a batch that didn't count. But data blocks lie in the ring as the guest wrote them.
If the guest writes the same block again, and only that part of the next batch lands, the old batch is whole, and brings back writes that reads
had shown to be gone. A model in which each part carries its batch's identity can't show this.

My first answer was to log a batch before serving. That made a guest wait for the whole inherited log: 3.8 s for 40 MB in a test. Now the new
owner erases the torn batch's first header, which is one write and a flush.

## Scheduling

One pacer serves logging and applying. What took several tries was the order.

- With large batches and awaited applying in one rank by age, applying always won, since its data is always older. In the simulator's burst
  (64 MiB hosts, 200 s) one write waited 128 s, and Jain's index was 0.64. Now a batch that is due goes first. With 32 MiB and 120 s the longest
  write takes 2.1 s and the index is 0.99.
- A backlog used to count for up to 100 writers by its age alone, which is how the array's time went to backlogs that nobody waited for. It now
  counts for 9 at most, and a writer that waits for logging for 16. At 4, hosts on noisy paths fell behind: their oldest data was 103 s old,
  against 53 s at 9 or at 100.
- Counting those 16 for a writer that was also held back by its backlog made shares unequal: 0.90 against 0.99, on 120 hosts.

A host's backlog is limited by its own memory for entries, which stands for five times that memory in writes. Hosts don't lend each other that
room. They needn't lend buffers any more, since a peer holds a write only until it is logged.

## Wrong guesses

- **A ring of four times the disk.** On a disk of 128 MiB that held 35,000 to 59,000 mirrored writes a second, against 138,000 on a large one:
  batches were cut early, so overwrites no longer cancelled. The ring is sparse, so every disk but the tiniest now gets 1.5 GiB.
- **Notes and discards can always share a batch's flush.** On a nearly full array the batch was refused, took them down with it, and the ring
  never gave its space back. After a refusal they now go alone.
- **A damaged block should fail its pass.** That stopped all applying of the disk, and `status` said nothing. Now the rest is applied, and the
  damage is reported.

## Tests that were replaced

Each of these assumed that a backlog lies in memory and drains a little at a time.

| test | was | is |
|---|---|---|
| `pacing.rs`, the two of equal shares | 64 MiB for 40 s, and 16 MiB | 16 MiB for 60 s, and 2 MiB, with the same limits. With the old sizes the hosts with few writers are not slowed at all, and the index is 0.81 and 0.70 |
| `moves.rs`, a log too long for its new host | `dirty_bytes` shrinks | `unlogged_bytes` does, checked ten times as often |
| `backlog-crash` | the burst fills the buffers | the burst builds a backlog, and a pause of the array fills the buffers before each kill |
