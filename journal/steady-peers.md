# Peers and homes that stay put, and which heuristics pay

With no fault, the full storm on separate machines changed peers 7,717 times and homes 14,000 times ([real-machines.md](real-machines.md)).
The aim is 50 of each, while a slow or lossy host is still left within the limits of `isolation`. The figures below are from the
[storm model](storm-model.md) or from one machine, and single runs unless they say otherwise. None is from separate machines.

## Why healthy hosts looked slow

From reading the code, since the real run kept no record of the delays:

- A round was late if the *longest* of all its answers took 10 ms. A busy peer gives dozens in a round, and a spare gives one.
- One better host was enough to condemn a peer.
- A home's answer included its wait for the array and the index, and was compared with other hosts' pings.
- A home that had stood still for 250 ms reported an old read of the array, as one that has lost the array does.

Now an answer says how long the home itself waited, and that is taken off. An old read counts from 350 ms on, and only after two prompt
pongs in a row. The scores, the sums of delays and `STAY_FOR` are gone. A host is slow if it is *steadily late*, judged by one question a
round, or if it *stalls* four times in 5 s for far longer than any other host.

## A rule on delay alone can't find packet loss

I wanted one absolute limit, well above a standstill. 4a42103 came near that: a peer had to stall for 40 ms in 12 of 50 rounds. It passed
every test in virtual time. On real TCP, with 5% of packets lost, the writes' p99 was 190 to 460 times the normal one in four runs of four.

So I recorded every round's delay. Real loss is milder than the tests' loss, since the next packet soon reveals it. Roughly one round in
seven is delayed by 40 ms, and one in three by 15 ms. A machine that stands still gives the same record. What differs is that the *other* hosts
are quiet. Replaying the records, these many askers gave their verdict within 5 s:

| A stall is at least | and times the others' worst delay | and times their fourth worst | Stalls | Owners, of 24 | Askers of homes, of 18 |
|---|--:|--:|--:|--:|--:|
| 20 ms | 3 | | 4 | 21 | |
| 15 ms | 2 | 10 | 6 | 18 | |
| **15 ms** (peers, 8fc67f6) | 2 | 20 | 4 | 23 | |
| 10 ms (homes, 8fc67f6) | 2 | 20 | 4 | | 9 |
| 10 ms | 2 | 5 | 4 | | 14 |
| 10 ms | 2 | | 4 | | 15 |

In one run of the last column the replay probably began before the loss, which costs every rule three askers. With 8fc67f6 the cold reads of
`lossy-peer` were 20, 1.0 and 28 times the normal, and with 6997261 they were 13, 4.4 and 1.0. So homes got a factor of 3 (d452201).

`isolation`, each build in turn on three machines. The figure is the worst p99 of any kind of request, as a multiple of the normal one, and the limit is 3.
The longest wait was under 0.8 s everywhere.

| Trouble | 6997261 | d452201 |
|---|---|---|
| `slow-peer` | 1.4, 0.8, **3.4** | 0.9, 1.2, 1.7 |
| `no-array-path` | 1.3, 0.7, 1.0 | 1.1, 1.2, 1.2 |
| `lossy-peer` | **9.0**, **6.9**, 1.1 | 1.4, **23**, 1.0 |

The second machine was noisy, with a normal p99 of 9 to 15 ms for writes. There d452201 moved only one log of three, and missed by more than the old
rule did. **That is the price: on noisy machines a lossy peer is left late, or never.** Two hosts that begin to lose packets together also hide each other.
TCP's own count of retransmissions would tell loss from standstills directly. I did not build it.

## Changes with no fault

The model's own noise is too gentle: at 6997261 `storm-cold` changed peers 20 times and homes 118 times. With 8fc67f6 the storms without a fault,
`rush` and `standstills` change neither. So I made standstills longer (up to 400 ms) and machines less alike, in a build that is not a commit. Changes of peers
and of homes in the 30 s of `standstills`:

| Median standstill, its sigma; sigma between machines; share of time | 26a5475 | 8fc67f6 | d452201 |
|---|---|---|---|
| 10 ms, 1; 0.7; 17% | 95, 200 | 0, 0 | 0, 2 |
| 20 ms, 1; 1.2; 10% | 231, 542 | 23, 5 | 24, 22 |
| 5 ms, 1.5; 1.2; 5% | 163, 196 | 20, 7 | 24, 21 |
| 20 ms, 1; 1.5; 2% | 35, 162 | 21, 12 | 22, 49 |

Where all machines are noisy, nothing moves. A few very noisy machines among calm ones are still left, and then a full storm would miss the aim.

## Each heuristic, switched off

On all rows of the scoreboard, with a switch in 6997261. Figures are p99 waits in seconds, with the heuristic and without.

| Heuristic | What changes without it | Outcome |
|---|---|---|
| Relays | `hot-blocks` 0.835, 1.54. But see below | Removed (26a5475) |
| Scoring of slow hosts, `STAY_FOR` | `storm-lag` 11.8, 12.4, since a late peer is left after 3 s and not 1 | Replaced (4a42103, 8fc67f6, d452201) |
| Borrowed peers | No wait moves by 4%. Changes of peers: `moves` 203, 0 and `write-burst` 49, 0. On noisy machines `write-burst` is 14.6, 14.5 over four runs, with 5% more bytes of logs. The lab's `handover` has medians of 185, 213 and 211 ms with, and 188, 208 and 203 without | Removed (03bb9ee). Not measured: a long log over a slow link, where the guest now waits for both copies |
| The pacer's weights, all but the count of waiting writers | The longest stall of `burst` 0.9, 3.2, and the writes' p99 of `burst-wide` 17 ms, 60 ms. But `login` 44.7, 37.1 and `patch` 4.9, 4.2 | Kept |
| Only their seventh power for late logging, as one step | No p99 is 4% worse | Kept: it limits what a power cut loses, which no row measures |
| The memory split | Nothing, on any row. But `storm-small --memory-mib 72` is 19, 123 over two seeds, with four times the reads. At 96 MiB nothing changes | Kept |
| `Debt` | With 8 MiB and a killed host, the longest write is 0.99, 5.1 and 0.95, 5.1 | Kept, and now tested (47ceef2) |

**Relays.** I expected their gain in `hot-blocks` to come from spreading the asks. Most of it was a side effect: hosts sent no guesses for a hot image.
Without relays, 95,000 of the pool's 170,000 messages were guesses, the same from each of a host's 33 desktops. A host now sends a guess once a tick at most,
which gives 0.89 s. That is 6% worse than with relays. The busiest driver is 56% busy, against 58% with relays, so the aim of a half is missed either way.
0.1.0 gives 0.65 s and 67%. With 26a5475, the warm median of `storm-cold` went from 9.4 to 10.4 s, and it and `standstills` read 11% more bytes from the array.
I have not found out why.
