# Storms without notice, and what resident boots leave needless

With notice, [resident boots](resident-boots.md) halve the wait. Without it, `storm-head` was [no better than at 413b4366](a-lab-that-tells-the-truth.md#the-other-rows-against-their-targets):
0.93 for `warm` and 0.97 for `restart`, against targets of 0.55 and 0.65, and 0.79 for `rollout`. A rehearsed image took 0.23 of a cold start, against 0.2.

**Those targets are still missed.** In `warm` and `restart` a desktop hardly waits for blocks. It waits for hits, which are slower while blocks move.

Every figure is from one run, and most are from before the driver polled. *Real* is `storm-head --sample 8 --memory 1GiB --spread 1500ms --vary --seed 2`, and *model* is [the storm model](storm-model.md).
The real waits are from virtual machines whose cores were often kept waiting, so trust the counts. `trials/storms-without-notice-switches.patch` has the switches, and a log of each miss with its cause.

## What a desktop waits for

| Real, s, the mean desktop | Opening | Writes | Reads under 0.25 ms | To 4 ms | Slower | Of all reads: misses | p99 | CPU, µs a request |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Nothing moves: `warm --alike --notice 12s` | 0.04 | 0.21 | 0.78 | 0.32 | 0.06 | 0.06 | 1.50 | 76 |
| `warm` | 0.04 | 0.41 | 0.62 | 2.11 | 0.15 | 0.28 | 3.53 | 211 |
| `restart` | 0.04 | 0.38 | 0.76 | 1.34 | 0.21 | 0.20 | 3.04 | 247 |
| `rehearsed` | 0.04 | 0.39 | 0.62 | 1.78 | 0.63 | 0.67 | 3.81 | 177 |

These have the first, second and fourth of the changes below, and the early pull that was taken back. Quieter machines gave 1.4 s where nothing moved, and 2.0 and 2.7 for `warm` and `restart`.

## The roofline

| What | The least | Measured |
|---|---|---|
| The wait with no block moving | | 1.4 s, which is 0.68 of 413b4366's `warm` and 0.5 of its `restart`. So 0.55 in `warm` needs quicker hits, whatever the pool does |
| Bytes between hosts, of what is read | About 80%: each desktop boots on a host that hasn't seen its image, and is the home of a sixth of it | 76 to 88% |
| Time to pull between the two storms of `warm` | About 1.5 s, for the half of each boot that fits | There are 1.3 s from the last miss to the first |
| Array ops of a restart | 26,500 for blocks and 8,800 for the index, or 1.8 s of a boot's 4 | 38,000. They are hidden: a desktop waits under 0.05 s for blocks that are on their way |
| Misses of a rehearsed image | One for each of the 147 pages that the rehearsal left out, or 0.78 s. With the 1.4 s that is 0.21 of a cold start | 150 to 160 |
| CPU for a moved block of 4 KiB | Hashing, and TLS at both ends: 1.7 µs | 7 µs on the bulk threads, and about 2.3 on the drivers |

The drivers' part is nearly all look-ups, inserts and evictions in the store, which miss the processor's cache. In a restart they also hash what the array gives, for about 1.3 µs a block.
A guest's burst of reads sets off its prefetches, so that work falls just where its hits are. By a profile it comes to 0.25 to 0.5 s for each host, which is more than the misses. It is not the whole difference, and the rest was not isolated.
Taking blocks in on another thread would need a store that two threads can change, and was not built.

## What was changed

| Change, each by itself | Measure | Before | After |
|---|---|--:|--:|
| A page that the trace lacks is guessed whole | Real `rehearsed`: misses of a desktop that no prefetch had asked for | 244 | 150 |
| | The same: MiB moved, of what is read; array ops | 55%; 6,465 | 65%; 8,513 |
| | Model, restart after one boot of each image: p99, s | 2.71 | 2.15 |
| The 64 steps behind the cursor are fetched too | Model `head-restart --sample 8`: misses in the first 200 reads; p99, s | 32; 1.39 | 14; 1.33 |
| A borrowed trace finds replaced blocks by neighbours that the boot doesn't read | Model `head-rollout --sample 8`: p99, s | 1.46 | 1.34 |
| A disk's request to the array puts pulling off by 2 ms, and not by 30 | Virtual time: a pull beside 50 such requests a second | never | done |
| `image warm` and an import no longer put the pull off for 2 s beyond their own loading | Virtual time: every host has the boot after 1 s | no | yes |

The fourth shows in no row. But 34 requests a second stopped a pull for good, and a host's working desktops may make that many.

| Other loads, with all changes | Before | After |
|---|--:|--:|
| Real, Debian after one rehearsal and with no notice: MiB waited for from the array; from other hosts | 30; 36 | 23; 22 |
| Real, Debian from cold: the same | 201; 196 | 210; 191 |
| Model `storm-cold`, 40 hosts, two seeds: p99, s | 7.93, 7.81 | 8.33, 7.69 |
| The same: GiB moved | 42.7, 42.4 | 47.1, 46.0 |
| Model `persistent`: p99, s | 0.756 | 0.755 |

The later build in this table also has other changes of the same hour. The lab's own images are twice as many as fit, and all real rows of Windows have them.

**Whole pages first wasted a full array.** The model's `morning-few-ops` read 9,482 ops in vain in place of 1,579. Now a host guesses a page only if the array is quick, or its own window holds eight ops.
That gave 1,986, and the 2.15 above became 2.25. That row's p99 was 16.9 s before all these changes and 18.8 after, with the same median.

## What didn't help

| Guess | Model `head-restart --sample 8`: p99, s | Real |
|---|--:|---|
| As it was | 1.40 | |
| Stream twice as far ahead, in smaller batches | 1.45 | In `warm`, 1,384 reads in place of 175 found their blocks evicted. The lead then outgrows probation |
| The same lead in smaller batches | 1.37 | |
| The homes load the whole trace at the first ask | 1.50 | |
| A first budget of 32 MiB in place of 2 | 1.36 | |
| List the images 50 ms after a start, and not 3 s | | A restart's misses took 0.22 s in place of 0.30 |

The last may be a small gain. It was left out, since the first host would begin to load as the home of all pages, and a whole boot would gain the same tenth of a second and no more.

**Pulling as soon as a host's last boot has reached the end of its trace** was built and taken back. It gained nothing in `warm`, whose earlier storm is cold and follows no trace.
And with Debian's trace, hosts pulled during the storm, and moved 196% of what was read in place of 94%.

I had expected timers and a short lead to bind, and the lab's estimate of the wait to hide many misses among the hits. The log of misses showed that they are a tenth of the wait.

## What is still needed

Each was switched off in turn, on real processes, from cold and varied. Windows is 36 desktops on 12 hosts with `--sample 16`, and Debian 12 on 6 with `--sample 4`.

| | Windows: p99, s | Misses of a desktop | Debian: p99, s | Misses | The cores were kept waiting, s | Model `storm-cold`, 40 hosts: p99, s |
|---|--:|--:|--:|--:|--:|--:|
| All on | 7.49 | 1,320 | 2.72 | 413 | 91 | 7.95 |
| No scouts | 8.04 | 1,297 | 2.65 | 420 | 105 | **9.48** |
| No scouts and no leaders | 6.32 | 1,287 | 2.30 | 506 | 69 | **9.63** |
| No guesses brought to the host | 5.96 | **3,445** | 2.50 | **977** | 43 | |
| No guesses loaded by the homes | 13.7 | 1,396 | 2.92 | 441 | 618 | |
| No guesses beyond the page, or along rows | 5.78 | 1,260 | 2.44 | 412 | 72 | |

The waits follow the noise, and rank nothing. Nothing was deleted.

- **Scouts and leaders** show no gain with two or six desktops an image. They are for convoys of dozens, which were not played on real processes. With 67 an image the model waits a fifth longer without them, so they stay.
- **Guesses that come to the host** spare three misses in five. Each costs a round trip, which loopback hides.
- **Guesses that the homes load** spare Debian a sixth of its long waits: 232 in place of 278, in a second pair of runs.
- **Guesses beyond the page** can't pay here, since the lab shuffles pages. Streams need them (`crates/pool/tests/pool/speed.rs`).
- **Prewarming all content** changed nothing with 12 s of notice: a desktop waited 13.1 s for misses either way from cold, and had 150 or 158 misses after a rehearsal. It needs minutes, and stays on [the model's word](resident-boots.md#what-is-still-needed).
- **The preloader** made `rollout` worse: 85% moved with it, and 60% without. That led to the last change above, after which 74% moved, and the array read 4,975 ops during the storm in place of 11,913.
  The time from the import to the storm varies with the machine's load, and so do those figures. It stays, since only it loads a boot while guests run, or one that isn't kept resident.
