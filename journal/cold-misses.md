# A miss that goes straight to the array

With [the index](index.md), a cold storm took 328 s where `5d7203d` (0.1.0) took 171 ([real machines](real-machines.md)). A miss waited for the index's upper
levels, for its piece, and for a lookup. A lookup that fails waits for the slowest of dozens of hosts, and on a cold pool most fail.

Except in the section on a small rollout, all figures here are from [the model](storm-model.md), and none from real processes. They are p99 waits in seconds, and single runs unless there are three, which are
seeds 1 to 3. *Short cold* is `storm-cold --desktops 300 --spread 4.2`. Options without a commit were switches in a throw-away copy.

| Row | 0.1.0 | Before | After (`913bbc9`) | Read ops before | After |
|---|--:|--:|--:|--:|--:|
| `storm-cold` | 13.9, 13.0, 13.6 | 25.2 | 11.4, 11.0, 11.1 | 46,300 | 38,000 |
| Its warm median | 1.45, 1.28, 1.36 | 9.69 | 1.32, 1.31, 1.29 | | |
| `storm-small` | 8.96 | 10.7 | 9.01 | 30,000 | 26,700 |
| `head-cold` | 56.8 | 57.7 | 54.9 | 603,000 | 544,000 |
| `storm-restart` | | 2.30 | 2.00 | 24,300 | 23,700 |
| `head-rollout` | | 14.9 | 13.2 | 122,000 | 123,000 |
| `workday` | 8.41 | 41.9 | 6.39 | 83,300 | 39,400 |
| `morning` | 1.37 | 1.46 | 1.29 | 109,000 | 99,600 |
| `morning-few-ops` | 45 | 39.8 | 3.58 | 127,000 | 71,300 |
| `office` | 0.447 | 0.546 | 0.501 | 74,200 | 66,200 |
| `unaligned` | 0.555 | 0.694 | 0.607 | 94,100 | 84,800 |

"After" includes [the removal of relays](hot-pages.md). **What got worse:** the read ops of `patch` (118,000 to 123,000, in unused guesses), `rush` (34,200 to 35,300),
`head-restart` (294,000 to 301,000) and `storm-rollout` (11,300 to 11,500). The p99 of `patch` went from 0.833 to 0.848, which is within its noise. `office`, `unaligned` and `patch` are still slower than 0.1.0.

## Only traces use the index (`3753507`)

That removed the hit rates, the blocks that were held back for their piece, and the lookup in place of a changed block. Cold rows then matched images with no index:
short cold 12.2 against 12.3, and `workday` 10.2 against 10.2.

When a host has a page's piece, a miss could still look its blocks up. In `head-rollout`:

| A miss or a guess looks up | p99 | Ops for misses |
|---|--:|--:|
| Never | 13.7 | 7,274 |
| **In a page where a lookup has found another image's blocks** | 13.5 | 4,063 |
| Always | 13.4 | 4,085 |

The second keeps the gain, and no miss on a cold pool waits for a lookup. In such a *shared* page, a guess gets only what the pool has, which took that row's unused
read-ahead from 29,600 ops to 16,400. Nor is a read there rounded up to its window, so that warming a patched image reads little more than the patch. That has a
price: 303,000 ops in `head-restart` against 294,000.

**The check is weaker (R13),** which has [since been undone](changed-image-served.md). A block is compared with its entry only if the piece is at hand. The first version had a hole even so: a home refused a changed block, and the
asker then read it for itself, without the piece. The pool's test had given every host the piece, and only the test on real processes showed it. Now a refusal says that the
image has changed, and a host that knows this gets the piece before every read (`05b810a`).

The simulator no longer changes images under their guests, since it would have to accept any answer. So two things are tested only without other faults, in the pool's
tests and on real processes: that a mismatch is not served, and that a clone then reads its own volume. Nothing tests any more that a changed image leaves a clone's written blocks alone.

## Read-ahead

**A guest on a trace guessed boldly however busy the array was.** Deleting that rule (`5728451`) took `morning-few-ops` from 32.1 to 3.48, and from 124,000 read ops to 72,500.
The rule had been made for restarts. `head-restart` gives 9.4 to 12.2 with it or without, for a reason that I haven't found.

**`workday` was lost in its first moments,** when 533 guests each guess a page before any host has seen a queue.

| Option, one at a time | `workday` | What else |
|---|--:|---|
| None | 10.2 | `office` 0.527 |
| A first budget of one page, not four | 4.24 | `office` 0.545 |
| A first factor of 8, not 32 | 6.35 | |
| The home drops a guess when its window of reads is full (`c1281c9`) | 3.92 | A stream on an idle array waits for its pages, which a test noticed |
| The same, unless reads take under twice the idle latency (`1155415`) | 6.39, 6.52, 6.46 | |
| **The same, unless they take under 1.4 times that (`88f3dda`)** | 5.31, 4.90, 4.86 | `storm-small` 9.24. 0.1.0's `workday` is 8.41, 9.47, 8.36 |

**A guest used to count on a guess that was on its way.** It then waited for the whole guess, and if that was refused it read the array itself: with a fixed factor,
`morning-few-ops` read 94,000 ops' worth again. Now it asks for its own blocks (`c1281c9`). `morning` went from 1.40, 1.55, 1.42 to 1.30, 1.46, 1.38.

**A fixed rule in place of the read-ahead factor lost.**

| | Short cold | `storm-small` | `workday` |
|---|--:|--:|--:|
| The factor as it is | 12.2 | 9.18 | 10.2 |
| Whole pages, or the least factor after three slow reads in a row | 12.4 | 11.3 | 12.8 |
| Always whole pages | 12.3 | | |
| With guesses dropped at a full window: the factor as it is | | 9.31 | 3.87 |
| The same, and always 32 | | 11.1 | 4.92 |
| The same, and a round of reads must outlast one standstill | | 9.70 | 5.19 |

So the factor stays. In the model its collapse after a standstill costs the cold storm nothing. Real machines may differ.

**Bringing whole guesses to the guest's host** (`1d836b9`, taken out in `211b642`) spares a cold guest its round trips to the home. While there were relays it took short cold from
12.3 to 9.9. Without them it gives 10.6, 10.1, 10.4 in `storm-cold` against 11.4, 11.0, 11.1. It also sent 28% more bytes between hosts, took `patch` from 0.85 to 1.15, and failed
a test of sharing, in which a block that was spilled twice in a row dropped out of the directory. That race is still there. Letting a guest's host read the array itself was not built.

**A richer budget** (a hit pays for 12, a miss for 4) gave `office` 0.465 and `unaligned` 0.564, near 0.1.0, for 15 and 21% more read ops. It was not kept.

## The index's upper levels (`913bbc9`)

Misses used to bring them into the pool before a trace was loaded. Now all homes want them at the same moment, and each read them 128 blocks at a time. With 16, which is one op,
the index's ops fell from 5,676 to 2,245 in `rush`, and from 6,686 to 5,282 in `storm-restart`.

Reading sixteen *pieces* in one op was not built. The lab scatters a boot's pages over the image, so it can't show the gain that real images may have.

## Borrowing a trace on cloning (`51c2a78`)

A search for a lender reads the borrower's whole index, up to 0.8% of the image. An image that is like no other would pay that for every clone until its first boot. So a failed
search saves a boot without steps that names the lenders it tried. Later clones read only the traces, until a lender is added or its trace has doubled.

## A small rollout read its boot again

With misses going straight to the array, `a_restart_empties_the_pool_and_a_rollout_brings_new_content` failed. On real processes, 18 desktops on 3 hosts read 0.38 of a
208 MiB boot from images of which a twentieth was new. The limit is 0.15. Each figure here is one run, on a busy machine.

| Option | Share of the boot read from the images |
|---|--:|
| None | 0.38 |
| A home on which an image's lookups mostly succeed looks its guesses up, and reads only the missed blocks (`6fb2c34`) | 0.25, 0.28 |
| The same, and misses there wait for the piece (not committed) | 0.19 |
| Only that cloning starts to load a borrowed trace | 0.11, 0.15, 0.20 |
| **`6fb2c34`, and cloning starts to load a borrowed trace (`50ff5de`)** | 0.035, 0.048, 0.050 |

No rule on the homes was enough alone. Before the first lookup of each image, the homes had already read 30 to 35 MiB, and until then a patched image looks like a cold one.
The command that clones knows better, since the trace is borrowed. What it has loaded counts in the share, but for any reads between the lab's two counts, before and in the storm.

The model doesn't load a trace on cloning, so it shows `6fb2c34` alone:

| Row | p99 before | After | Read MiB before | After |
|---|--:|--:|--:|--:|
| `storm-small`, `workday`, `patch` | 9.24, 5.31, 0.901 | the same | 1,720, 2,455, 1,480 | the same |
| `storm-restart` | 2.06 | 2.05 | 1,181 | 1,181 |
| `head-restart` | 11.2 | 9.89 | 13,706 | 13,721 |
| `storm-rollout` | 1.50 | 1.48 | 308 | 288 |
| `head-rollout` | 13.4, 13.4, 13.4 | 14.0, 14.0, 14.1 | 1,586 | 1,118 |

**`head-rollout` waits 5% longer.** Its misses took 6,200 ops in place of 4,700, probably because fewer neighbours come with each. That was not looked into.

## Wrong guesses

- I expected `morning-few-ops` to need the index for misses. It was our own read-ahead that filled the array.
- I took the first gain of whole guesses for round trips saved. Much of it went away with the relays, which had kept guests from sending guesses to busy homes.
