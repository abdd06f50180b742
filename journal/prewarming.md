# Prewarming an idle pool

A pool of 1 TB stood empty all night, and the first desktops then waited for the array at each of 10,574 pages. In an earlier trial, loading saved traces when hosts
start took `head-restart` from 11.5 s to 7.0 given 20 s, but to 12.8 given none: at the priority of a trace's loads, it stood in the storm's way.

Figures are single runs of [the model](storm-model.md). Waits are p99s in seconds, and those of 120 hosts are to be multiplied by 16.

| | Cold | After a night |
|---|--:|--:|
| 120 hosts, whose pool holds all images, with [leaders that get whole pages](convoys.md) | 12.5 before either change | 4.81 |
| Their first 150 desktops with `--sample 4`, to be multiplied by 4 | 39.1 before either change | 15.8 |
| `storm-small`, whose pool has room for a third | 11.2 | 6.65 |

**The target was 0.15 of the cold wait, and this is 0.38.** Only 59 ops are left for misses. The rest is the chain: no trace says what comes next, so the leader makes a round trip
of about 2.6 ms, with standstills, once or twice for each page. A desktop that finds everything on its trace waits 1.3, and one round trip a page adds 1.7. So the floor is about 0.24.
Below that, a trace is needed. That is why an image that is made from a disk now inherits the disk's boot.

**That takes a night that is long enough to finish.** The scoreboard's row allows a sixteenth of 15 minutes for its sixteenth of the blocks, and waits 7.67, or 0.61 of the cold wait. With `--night 200` the same build waits 4.82.

## Each home loads for itself

A keeper could push lists of pages, as it does along a trace. But only a home knows its room, its guests and what it has. So each home pulls, one page at a time.
Only the first host of a cell lists the images, since that reads every disk's name from etcd too.

## The pace

One page in flight on each of 120 hosts is 960 ops, or 48 ms of queue. So a window can't be small enough, and hosts rest between pages. The cell's rate falls with the square of the queueing delay.
A linear rule would take most of a slow array from writes, which run at a queue of some milliseconds.

| Ops a second at 1 ms | What 120 noisy hosts took | Wait, without leaders |
|---|--:|--:|
| 12,000, by each page's last read | 2,300 | 7.27 |
| 12,000, by its quickest read | 2,600 | 7.13 |
| **72,000, and 6,000 for a minute after a guest needed the host** | Enough to finish | Not run alone |

I had blamed a page's later reads, which queue behind its first. It was the machines' standstills, which look like a queue of 2 ms. No filter that I could think of tells those from a slow array's queue.
Whether guests are there to notice is a fact, though. On the pool's testbed, with 64 hosts and 2,000 ops a second, a guest's miss takes 6.9 ms beside prewarming, against 5.

With `--night 0`, prewarming begins together with the load:

| | Without | With |
|---|--:|--:|
| `storm-kill` | 11.4 | 11.4 |
| `workday` | 6.46 | 6.70 |
| `own-files` | 1.55 | 1.58 |
| `storm-cold --desktops 300 --spread 4.2` | 8.45, two fixes earlier | 8.08 |
| `stream` | 119 | 136 |
| **`stream`, once each of a disk's requests to the array puts prewarming off** | 119 | 119 |

The square law alone left prewarming an eighth of a full array. The first four rows are from before that last change.

## Memory

Counting prewarmed blocks as free room would drop them when guests' copies fill a host, which by my estimate is at 60% of the first boot. So they are primaries, and may take half of the memory.
That did harm where the images don't fit:

| `storm-small` | Median wait of the last desktops | MiB between hosts |
|---|--:|--:|
| Cold | 0.459 | 32,300 |
| After a night | 0.542 | 65,500 |
| **The same, and unread blocks are given up once a host has fetched twice its memory** | 0.457 | 38,600 |

**Not built:** making room in a pool that is over half full of primaries, such as disks' own blocks. Eviction doesn't know how long ago a block was used.

## Keeping the lab honest

The lab's indexes list only the pages that a boot reads, and hosts prewarm what an index lists. Left so, prewarming would have been an oracle. For `overnight` the index lists the
sample's share of the whole image, and in all other starts the hosts don't prewarm.

## What the tests found

The simulator's wrong traces led to reads beyond the end of an index, since pieces are now asked for without any block.
