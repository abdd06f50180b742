# Dividing a host's memory when not everything fits

0.4.0 let each host pin copies of the same boots in three quarters of its memory. Local copies are sure of another eighth. So the pool had one eighth for its only copies of everything else, where 0.3.0 had seven.
It also chose the residents blindly: an equal share of each boot, by pages drawn at random.

*Model* is [the storm model](storm-model.md), with seed 1 unless another is named. *Real* is one run each on a machine with three times as many runnable threads as cores, so trust its counts and not its waits. *Narrow* is 300 MB/s for a host.

## Boots lend their room

The new row `warm-files` has six warm hosts, whose guests write half a pool of files and then read them unevenly.

| `warm-files` | Read ops | Median wait, s | p99 wait, s |
|---|--:|--:|--:|
| Model: nothing is lent, as in 0.4.0 | 111,000 | 33.1 | 40.0 |
| 2 blocks are lent for each that is read again | 40,900 | 6.0 | 33.4 |
| 8 blocks | 30,200 | 3.9 | 30.1 |
| 32 blocks | 30,000 | 3.8 | 30.1 |
| **8 blocks, with a grace and repayments** | 31,300 | 4.3 | 30.3 |
| The same, with all the changes on this page | 29,900 | 3.8 | 30.1 |
| No residents at all: the limit of this idea | 23,400 | 1.1 | 32.5 |
| Real, seed 2: 0.4.0 | 96,000 | 37.1 | 40.2 |
| Real: 06c2e9d6 | 33,700 | 10.5 | 38.9 |

Without the loan the array is full, and real guests got only 71% of their reads sent. The p99 is the busiest desktop, which has a read in flight for most of the 40 s in any case.

**The directory notices the rereads.** A shard sees a block withdrawn and later claimed, wherever either happens. So idle hosts lend to a busy one, moved disks count, and no message changes.

**What is left** is 6,500 ops: the files that were written before anyone read one are lost once. Letting all writes evict boots would save those, but then a day of writes that nobody reads would empty every host, as in `morning-worked`. That was not built.

| Guess | What happened | Now |
|---|---|---|
| A host can tell that a guest is booting, and lend nothing then | A boot that only hits never asks for its trace | Each use of a resident repays one block |
| A scan reads nothing twice | 1.2% of its blocks were guessed, evicted and read again, which lent an eighth of the boots | A block that is back within a second doesn't count |
| The home's own pages are the first residents, so lending can stop at a count | They land late, among the others, and twice as many were spared | They have a queue of their own |
| A disk's hot blocks lose by counting as one user's | Counting a new use every 8 s saved 1.5% of the ops | Unchanged |

A block that is written again with the same content also counts as read again. That costs little, since lent residents stay until their room is needed.

## A pull that slept

[After 0.4.0](cost-of-the-fixes-after-0.4.0.md) more crossed the links, and we took that for boots being loaded during the storm. But no round began then. A round whose last flights landed while the host stood aside was not woken, and slept for 30 s.
The fix for cached reads had only made that common. So hosts began the storm with a part of their boots.
An idle host also slept when it had all the fingerprints that it was about to ask for. That was found and fixed after the measurements on this page.

| Model, MiB moved | 0.4.0 | With that fix | That fix partly undone | **The pull is woken** |
|---|--:|--:|--:|--:|
| `storm-second` | 21,192 | 29,154 | 21,159 | 21,129 |
| `pod` | 270 | 1,774 | 271 | 269 |

## Which blocks to keep

### The limit in `morning`

A sampled boot has 279 MiB. It shares half of that with one other image, so the six have 1,256 MiB. The lab starts each desktop on a host that has never seen its image, and all images are equally popular.
So nothing can be foreseen, and only the room counts. These are counts, for hosts of 1 GiB that fetch all that the trace has:

| Residents | MiB | Part of a boot that must move | Against 0.4.0's choice |
|---|--:|--:|--:|
| Three quarters, by pages at random | 720 | 38% | 1 |
| **Three quarters, common blocks first** | 720 | 32% | 0.83 |
| Seven eighths, common blocks first | 840 | 25% | 0.65 |
| All memory, with none for writes or reading ahead | 960 | 18% | 0.46 |

**So no division of the memory halves the traffic of that row.** Only fetching less in vain, or compressing the residents, can add to this. The lab's content doesn't compress.

### Common blocks first

A round that was short has brought all fingerprints. The next one compares them, and begins with the blocks that several boots have.

| | p99, s: before | After | MiB moved: before | After |
|---|--:|--:|--:|--:|
| Model: `head-second --sample 8`, narrow | 1.97 | 1.80 | 1,558 | 1,285 |
| The same with seed 4, on a later read-ahead | 1.81 | 1.88 | 1,402 | 1,253 |
| `head-restart --sample 8 --notice 12`, narrow | 2.03 | 1.82 | 1,415 | 1,229 |
| `storm-second`, 40 hosts and 266 desktops, narrow, seed 4 | 2.57 | 2.34 | 14,919 | 12,934 |
| `storm-second` | 1.43 | 1.40 | 21,129 | 18,444 |
| Real: `morning`, seed 2, against 0.4.0 | 2.26 | 1.44 | 1,630 | 1,393 |

The real pair has other changes in it, and its waits are mostly noise. The bytes fall by 11 to 18%, and the model's waits by about 5% on average. The price is a table of up to a 256th of the memory during a round, and 28% more pulled beforehand.

A first form dropped residents whenever dirty data grew, and fetched more whenever it ebbed. One round so moved 300 MB on each host. Now a round that is short stays so.

### A host's own images first

This can't help `morning`, and if a host believed its first two guests, all of each boot would move there. It helps where desktops keep to their hosts, as in the new row `settled`.
In the model, narrow, the p99 fell from 0.955 to 0.460 s, and 92 MiB moved in place of 7,989.

The first form passed an image over after 24 guests without it. By a count, that would hit the rarest image on about one host in seven of the full storm, and those desktops would set the p99.
So an image that has run on the host gets eight times as long, and a guest counts once however often it wakes. A restart forgets all this.

Weights by an image's popularity in the cell were not built. They save bytes at the cost of the rare images' desktops, which are the slowest. Nor were weights by how many boots read a block: the lab's desktops leave out blocks at random.

### More room for residents

| Model | `head-second`: p99; MiB | `storm-second`: MiB | `updated`: read ops |
|---|--:|--:|--:|
| **12 sixteenths** | 1.90; 1,551 | 21,129 | 12,560 |
| 13 | 1.81; 1,387 | 26,824 | 14,466 |
| 14, and half the room for copies | 2.04; 1,319 | | |

`trials/surplus-residents.patch`, against 73f4aebd, lets residents take the room that no primary wants yet. It gained nothing in `head-second`, where the earlier storm has filled that room, and 5% of the bytes in a narrow `storm-second`.
A day of writes fills it on any real site. The patch also has the first form of a host's own images.
