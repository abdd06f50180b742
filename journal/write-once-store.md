# A store that is written once

## The problem

The redo log overwrites: a ring, notes, block maps and the volume itself. So after a crash or damage it has to guess which bytes are current, and a dozen known issues came from wrong guesses.
Applying it is also 51% of the array's ops in a cold storm, and 89% in a burst.

`crates/store` never gives a place a second content, and checks every block against the fingerprint in its map. [docs/store-format.md](../docs/store-format.md) has the bytes, and [models/RULES.md](models/RULES.md) the rules.

## What was counted before it was built

[models/cost/costsim.cpp](models/cost/costsim.cpp) replays one disk's requests, and counts an op for each started 64 KiB. Its copy of 0.2.0's write path is within 7% of eight rows of the scoreboard.
Its *aged desktop* is a guess: 90 days of the recorded login, a workday, new files and monthly updates. Figures are its ops a day, against 90,770 for what was chosen and 257,328 for 0.2.0.

| Question | Options | Chosen |
|---|---|---|
| The map | A radix tree of 4 KiB nodes with a greedy cleaner: 119,857, and 1.86 ops for a database's write. A B-tree of 16 KiB nodes, checkpointed as often: 132,827, and 0.98 | Sorted, immutable layers in 64 KiB pages: 0.50 |
| When to merge a layer | When those above have a quarter of its size: 93,396. An eighth: 98,732 | A half |
| Reads of the image | Without a list of each layer's addresses, a boot after an update takes 7,067 ops for the map | With it: 914 |
| Checksums | 8 bytes: 83,013, but they can't find an update's blocks in the pool | Whole fingerprints |
| Checkpoints | By entries alone they save 3%, but a takeover replays 1,900 ops | By batches too: 79 ops |
| Segments | 4 MiB: 94,132, and 26 million files for 4,000 desktops. 256 MiB: 93,975 | 64 MiB, 1.7 million files |
| Victims | The emptiest: 113,815 | By age and emptiness |
| Space | 1.25 times the live data: 111,017, and 0.86 for the database. Twice: 78,884, and 0.30 | 1.5 times and 1 GiB |
| Second copies | Headers once: 89,601. The map once: 88,496 | Both twice |
| Compression, measured on Linux programs | lz4: 1.74 to 1. zstd in units of 64 KiB: 2.43 | zstd -1 for each block: 2.19, and 56,006 ops |
| Defragmenting | An aged desktop's scan costs 1.1 to 1.2 times the ideal, and a database's 6.3 times | None. Databases that are scanned get a home volume |

## What building it decided

**Upkeep runs beside the writer.** In the cost model a merge takes no time. Rewriting a desktop's whole map is some 9,000 ops at idle priority, and batches can't wait for that.
So a job works on the layers of one checkpoint, and gives an edit of them. Newer layers lie above the edit and win, so the cleaner never has to ask whether a block that it moved was overwritten meanwhile.

**A layer is a tree, with the addresses in the leaves' parents.** The cost model reads all lists of addresses at open. Those of a large, scattered disk have no bound, so here they are pages like any other, and are evicted.

**A layer has two files of its own.** Pages inside segments would save about 10 ops a checkpoint, but the cleaner would have to move them, and one lost file would take both copies.

**A rescue reads nothing.** It could have been a writer that opens the mark and appends. Then damage elsewhere would lose a log that is whole in memory. It writes bare blocks, a layer, and a header that names the mark.

**A record is an empty file whose name is the position.** That costs a create and a delete, and no space. Appending to a file costs as many ops and 35 MB a day. Letting two segments vouch for each other in turn saves the record, but doubles the read-back.

**A retry needs no flag.** A position holds a digest of all that its batch says. If a new attempt gets the same position as the failed one, it goes to the same place, and otherwise to a new segment.
Always abandoning would be simpler, but on a full array each retry would take whatever room had appeared.

**A bad sector is not guessed at.** It looks like an array that fails for a moment. Counting retries would sometimes take an outage for the folder's end. So `find_end` fails, and an operator's reopen wraps the array in `Salvage`.

## What it costs

`cargo run --release -p blockpool-store --example array_ops -- loads`, `aged` or `database 25` counts the real code's ops on an array in memory, with blocks that don't compress.

| Ops for writes | 0.2.0, cost model | Chosen, cost model | Counted at b292e2b2 | Of which flushes, read-backs, names and records | Counted / 0.2.0 |
|---|--:|--:|--:|--:|--:|
| Windows boot | 3,737 | 1,199 | 1,212 | 33 | 0.32 |
| With login | 12,961 | 4,401 | 4,455 | 64 | 0.34 |
| Debian | 624 | 410 | 431 | 31 | 0.69 |
| `burst` | 12,868 | 827 | 873 | 85 | 0.07 |
| `stream`, 1 GiB | 16,516 | 17,595 | 17,669 | 215 | 1.07 |
| `workday`, 8 hours | 235,771 | 69,247 | 87,870 | 19,712 | 0.37 |
| An idle hour | 840 | 499 | 674 | 538 | 0.80 |
| Aged desktop's day | 257,328 | 90,770 | 111,026 | 19,815 | 0.43 |
| Database, for a write | 1.12 | 0.50 | 0.49 | 0.002 | 0.44 |

- **The aged desktop misses its target of 0.4.** The cost model has no read-back (D2), and records only when the disk falls idle (D3). Those are 11,000 ops a day. The cleaner also reads the map twice in a round, and not once.
  The two aged loads are alike but not the same: this one ends with 14.6 GiB live, and the model's with 18.6. Its space peaks at 1.46 times that.
- The database has 25 GiB, and the model's 100, with the same share of cache. Its row is the third half pass, as in the model. The second costs 0.54. Space peaks at 1.73 times, and a random read takes 1.76 ops against 1.79.
- The count leaves out what a real mount adds for opening and closing files, and has no queues.

| Change, by itself | `workday` | Aged | Other | |
|---|--:|--:|---|---|
| The first version, 96dd7eb0 | 90,367 | 112,833 | | |
| A checkpoint's header in a third place | 91,929 | 114,398 | | Kept, for safety |
| A checkpoint every 32 batches, not 16 | 88,013 | 110,348 | A takeover reads up to 33 headers, side by side | Kept |
| The cleaner sorts by age before address (in 30d3160a) | 87,703 | 113,150 | | Dropped |
| With that, victims by their ops and not their bytes | 87,530 | −0.6% in the first month | | Dropped |
| With that, by age and not its root | 87,530 | −0.1% in the first month | | Dropped |
| Leaves stay in their stored form in the cache | 87,870 | 111,026 | About 40 bytes an entry, not 88. The database's read: 1.87 to 1.76 ops | Kept |
| A round frees a fifth of the live data, not a tenth | | 105,679 | The database: 0.53 against 0.515 over a whole pass, and a peak of 1.88 times | Dropped, for that peak |

I had expected the order of the cleaner's output to explain its gap. No policy moved it. What is left to gain is the second pass over the map, about 5,000 ops a day.
Keeping the sparse segments' extents from the first pass would save it, but only when every victim fits in memory. That is untried.

`cargo bench -p blockpool-store`, on one core of a busy EPYC, fastest samples:

| | |
|---|--:|
| Locating 64 KiB that are unwritten; written; one written block | 0.8; 3.5; 1.7 µs |
| The same with decoded leaves, and a search of each batch | 0.9; 5.2; 4.9 µs |
| Locating with nothing cached, without the array's time | 420 µs |
| Reading and checking 64 KiB: raw; zstd | 30; 65 µs |
| Appending 64 MiB: raw; zstd | 6; 220 ms |
| The longest checkpoint, which merges 128 Ki entries | 55 ms (38 with decoded leaves) |

Compression takes 14 µs a block, so `Io::compute` lets the caller move it off its thread. A checkpoint's merge can't be moved yet.

## What went wrong

| Mistake | Found by | Now |
|---|---|---|
| A checkpoint has no blocks between its two headers, so 8 KiB of damage could cost the whole disk. The sweep damaged one block at a time, and missed it | Review | A third copy in a file of its own. The sweep has runs of 64 KiB and 1 MiB |
| One read covered both headers of a small batch, so one bad sector hid both | Review | A failed read is repeated narrowly. The sweep has bad sectors |
| A guest's read waited for a page that a paused job was loading | The random histories hung | Only guests' reads wait for each other |
| Chores had a fixed order, so a merge that failed on a full array starved the cleaner | Rereading | They take turns |
| A round's result overwrote what trims and deleted snapshots had freed while it ran | Rereading, then a test that failed | `freed_bytes` only grows, and a round subtracts what it saw |
| Merging the batches in memory with the general lookup doubled what opening holds | The bound on memory | A merge of two lists |
| Write-back passed on addresses beyond the disk's end | 300,000 mutations. The usual 6,000 missed it | It refuses, and a test of its own says so |

## What is left open

- A small batch's two headers are 8 KiB apart. Damage to both loses that batch and those after it, at most 32, and says so. Another file for them would cost two more ops a batch.
- A page that is lost from both files stops cleaning until its addresses are written again, since nobody knows which segments it needs. A layer's root spans the whole layer.
- `check` reads a block once for each snapshot that has it.
- A write-back is one job, however large the backlog. If it is interrupted, it starts again.
- Nothing here has run on a real file system yet.
