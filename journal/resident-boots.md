# Resident boots, and fingerprints first

After a restart of 120 hosts the median desktop waited 63 s, though 97% of the bytes were local when they were read. Hosts sent each other 2 bytes for every 3 that guests read, which took the links that mirrored writes need.
They also asked by address, so each host fetched six alike boots whole: 13 GB for 2.9 GiB of content. Four rounds of guessing ahead more cleverly had not moved the wait. So this one avoids the work.

Waits are p99s in seconds. *Model* is [the storm model](storm-model.md), one run each. *Real* is `storm-head --sample 8` on one machine. *Narrow* is 300 MB/s for a host and 500 for the array.
*Alike* images share 90% of their content. Two real Debian desktops share 97% of their boots, and Windows is unmeasured.

## The roofline

A boot reads 2.2 GiB in 11,773 pages, and makes about 4,600 writes one after another. These are whole boots, replayed against an ideal cache.

| Start | What binds | Least wait: quiet, 10 Gbit/s | With 1 ms and 300 MB/s |
|---|---|--:|--:|
| Alone | Hits take 2.7 s. Writes take 4.6 s for each ms of round trip | 3.3 | 8.5 |
| Restart | 304,000 ops take 15 s. At 500 MB/s their bytes take 29 s | 6.4 | 17.5 |
| Overnight, never booted | A round trip a page | 4.4 | 16 |
| Cold | A miss a page | 45 | 63 |

Six of the lab's boots take 9.8 GiB, and six alike ones 2.9. A host of 8 GB keeps 5.3. By a count, no eviction policy moves much less than fingerprints do:

| TiB moved in the whole storm, with 6.5 GiB a host | Lab's images | Alike |
|---|--:|--:|
| LRU | 3.3 | 1.53 |
| Keep the popular images | 2.4 | 1.53 |
| The same, by fingerprint | 2.0 | 0.34 |
| Perfect foresight, by fingerprint | 1.65 | 0.34 |

## What it gains

These are real, from `scripts/measure-targets`, once each and in turn. The machine had four times as many runnable threads as cores, so the bytes are surer than the waits. The new build also answers hits on threads of their own.

| Restart with 12 s of notice, narrow, varied | 413b4366 | Now |
|---|--:|--:|
| Alike: wait | 4.38 | 1.65 |
| Alike: moved, as a share of what is read | 101% | 1.0% |
| The lab's images, of which half fit: wait | 7.62 | 3.92 |
| The lab's images: moved | 101% | 60% |
| A second morning in place of the restart, alike: wait | 2.71 | 1.64 |
| The same: moved | 92% | 1.0% |

Alike Debian boots moved 1.3% after the same notice. With no notice nothing is resident, and unrelated images move as much as before.

Each change by itself, in the model, on 40 noisy hosts with links of 300 MB/s:

| | Wait | MiB moved |
|---|--:|--:|
| `storm-restart --alike`, 133 desktops and no notice: neither change | 3.68 | 18,738 |
| Fingerprints first | 1.81 | 6,883 |
| And at most 2 MiB in flight | 1.78 | 6,862 |
| `storm-second`, 266 desktops, the lab's images, of which half fit: no change | 6.20 | 28,073 |
| Resident boots and fingerprints first | 2.83 | 17,812 |
| **And at most 2 MiB in flight** | **2.38** | 17,750 |
| Or 512 KiB | 2.26 | 18,772 |
| 2 MiB, keeping the popular images whole in place of a share of each | 2.49 | 17,977 |

512 KiB would let a host fetch only 170 MB/s at a round trip of 3 ms. On links of 10 Gbit/s, 2 MiB cost nothing against no bound: 1.39 and 1.41.

| Model | Before | After |
|---|---|---|
| `storm-second --alike`, 120 hosts | | 1.30, with 203 MiB moved |
| `head-second --sample 8 --alike` | 0.90, with 2,843 MiB | 0.88, with 37 |
| `head-second --sample 8`, hosts of 400 MiB, where a fifth fits | 2.06 | 1.10 |
| The same with 200 MiB, where the pool can't hold the boots | 3.41 | 3.28 |
| `persistent`; `updated`, with and without residents | 0.756; 3.09 | 0.757; 3.07 |
| Their read ops | 6,329; 12,075 | 6,500; 12,440 |

The price is room for desktops' own blocks, which is those 3% of reads. The median of `updated` rose from 0.88 to 0.94. `storm-small`, `login` and `morning` didn't change.

## The choices

**Traces carry no fingerprints.** They are borrowed and only checksummed, so each would have to be checked against the index anyway. A home lists them from its verified piece, and the asker trusts that as it trusts the home's blocks.
It costs a round trip that the lead hides, and an idle host has made it for every page of every boot, even those that it has no room for. A miss and a guess still go by address, since they can't spare that round trip.

**The home says when an answer will be late.** In the prototype, asks that waited for the array filled the window, and the bound gained nothing in a restart. Those now leave the window.

**So does an ask that a later one has overtaken.** On uneven machines, asks to slow homes filled the window: 3.56 against 3.15 with no bound (model, `storm-restart`, 24 hosts).
With this rule, three seeds of a later build went from 3.26, 3.49 and 3.69 to 3.03, 3.41 and 3.39, and the narrow `storm-second` stayed at 2.40.
If all round trips are long, a host still fetches only 2 MiB in each. One real cold run with 0.5 to 80 ms waited 96 s against 64 before, in unlike conditions. That was not isolated.

**The window doesn't grow with the round trip.** Restarts on long paths waited about as long as before it, probably because each guest's writes slow down as much.
`trials/resident-boots-window.patch` adds what the path has carried in its least round trip. In virtual time that more than doubles an idle host's pull at 40 ms, but it shortened no real wait, and was left out.

| Real, once each on an overloaded machine: `storm-head --hosts 4 --vary --start restart`, 1,000 MB/s | 413b4366 | 2 MiB | Growing |
|---|--:|--:|--:|
| 5 ms, 24 desktops, `--sample 24` | 5.74 | 5.91 | |
| 20 ms, the same | 8.07 | 7.88 | |
| 20 ms, 48 desktops, `--sample 32` | 7.91 | 6.31 | 6.90 |

**Pages are shuffled by their keys.** Every n-th page of the trace would be more even, but each new boot shifts the trace, and all hosts would fetch another part.

**Images without clones come last.** Otherwise each old version would take an equal share from those that boot.

## What went wrong

| Guess | What happened | Now |
|---|---|---|
| Streaming needs no room of its own beside residents | The lead shrank to about an eighth, and `storm-second` got slower: 1.39 to 1.66. A longer lead alone was evicted before its use: 3.06 | Residents count as the copies' proven blocks, so probation keeps its size: 1.30 |
| A host is idle 2 s after its last read | Debian's boot has longer pauses. After a restart with no notice, hosts moved 4,219 MiB in place of 2,322, and the wait rose from 1.73 to 2.20 (real) | A read along a trace puts pulling off for 10 s: 2,312 MiB and 1.70 |
| Any read that is on a trace is part of a boot | A guest that read one of its boot's last blocks every 5 s kept its host from pulling for good | Only a read that gets further along the trace counts |
| Any saved trace is worth pulling | A short scan evicted a popular boot, and a guest's twelve reads made all hosts load a whole trace | Only traces that are long and out of order, and only once a 64th has changed |

The prototype, `trials/resident-boots-prototype.patch` against 413b4366, also tried these:

- **Whole images on a cold start** made the lab's 180 GiB slower, 25.3 against 21.0 (real, `--sample 4`). Loading them takes 147 s, and a miss can't jump the array's queue.
- **Reading 8 MiB around a miss** took cold Debian from 4.8 to 3.0, but unshuffled Windows from 19.6 to 29.3. It depends on the disk's age.
- **A boot pack** would cut a restart from 304,000 ops to 216,000. It wasn't built, since unlimited ops gained nothing (5.05 against 4.68).
- **LZ4** shrinks real boot blocks 1.66 times, so unrelated boots would just fit, for 1.1 s a boot. Alike images don't need it.

## What is still needed

Each was switched off in turn, with `trials/resident-boots-switches.patch`.

| Cold and unrehearsed | Model: `head-cold --sample 8` | Model: `storm-cold`, 40 hosts | Real: Debian, `--sample 4` |
|---|--:|--:|--:|
| All on | 8.37 | 8.94 | 4.6 |
| No scouts and no leaders | 8.70 | 10.6 | 4.7 |
| No guesses brought to the host | 8.41 | 9.56 | 5.2 |
| No guesses loaded by the homes | 9.21 | 10.3 | 5.1 |
| No guesses beyond the page | 8.42 | 8.94 | 3.8 |
| No guesses along rows of pages | 8.37 | 8.94 | 4.0 |
| Homes don't load far ahead of a reader | 8.39 | 8.98 | |

The real runs are single ones on an overloaded machine, where Windows gave 18.5 to 20.4 with any switch. So scouts and both kinds of guess stay on the model's word.
Guesses beyond the page show no gain here. But a sample leaves out most neighbouring pages, and streams need them (`crates/pool/tests/pool/speed.rs`), so they stay until whole boots have judged them.
Prewarming all content for 170 s takes that `storm-cold` from 8.94 to 6.27, and stays too.

**Loading far ahead of a reader is deleted.** It gained nothing from cold, and made three of these four slower. Why was not isolated.

| Model | With | Without |
|---|--:|--:|
| `head-restart --sample 2` | 5.82 | 5.34 |
| `head-rollout --sample 2` | 5.75 | 5.39 |
| `storm-restart`, 40 hosts | 1.53 | 1.46 |
| `storm-rollout`, 40 hosts | 1.54 | 1.59 |

The homes' queue for it remains for `image warm`, which must not stand aside for guests.
