# Where the time goes in the whole storm

## The question

Written before the run. 120 hosts of 8 GB don't fit on one machine, and one machine has neither links nor neighbours.

On a second morning with alike images, how far is the whole storm's wait from the least that the machines could give, and where does the rest go:
to the hosts' cores, to the links, to the array, or to waiting for the slowest host? Does logging keep up?

The smallest cluster that has the storm's memory is sixty machines of 6 cores with two hosts each, one of 8 cores for the array, and three of 1 for etcd.

## The answer, at 8ea0c395

**The slowest 1% wait 51.6 s, which is 6.5 times the limit of 7.95 s. The machines are three quarters idle meanwhile.** Over half of the wait is writes, each waiting for its peer.
The slowest desktops are those whose machine was fetching blocks, or had lost a core to its neighbours.

```
blockpool-lab fleet init plan storm --start second-morning --alike --vary --earlier-desktops 60 --seed 703 …
blockpool-lab fleet play … --generators 2
```

That is 4,000 desktops over 900 s, 120 hosts of 8 GB, six images and 20,000 ops a second. It is one run. The daemon is 8ea0c395's, under the lab that first had `fleet table`.
The machines are virtual, on AMD EPYC, and reach each other through tunnels with a round trip of 2.2 ms when idle. [The command's whole output](trials/second-morning-at-8ea0c395.md) has every machine.

| How long it took, s | Took | Limit | Times |
|---|--:|--:|--:|
| **The storage wait of the slowest 1% of desktops** | **51.6** | 7.95 | **6.5** |
| That of the median desktop | 19.8 | 7.95 | 2.5 |
| Until all desktops were ready; until all was logged | 978; 980 | 931 | 1.05 |
| **When each phase ended, s: half; 90%; the last** | | | **The long tail** |
| Machines: all their desktops have powered on | 891; 899; 900 | | 1 |
| Machines: all their desktops are ready | 934; 942; 978 | | 36 |
| Machines: all their writes are logged | 938; 946; 980 | | 34 |
| The drain, which is one command for all | 1,004 | | |
| Desktops: ready, from their own power-on | 44; 58; 116 | 31 | 59 |
| Desktops: the storage wait in that | 20; 33; 85 | 7.95 | 52 |
| **Single requests, ms** | **Typical** | **The slowest 1%** | **The slowest** |
| 297 million reads | 0.16 | 2.9 | 2,483 |
| 18 million writes | 2.4 | 25 | 902 |
| 4,000 attaches | 121 | 801 | 2,139 |
| **A machine's cores, up to the 90% (942 s)** | **With hosts, of 6** | **The slowest tenth** | **The array's, of 8** |
| Computing: the daemons, or the stand-in array | 0.59 | 0.63 | 0.96 |
| Computing: the desktops' generators | 0.27 | 0.29 | |
| Sending: the tunnel and its relay | 0.45 | 0.47 | 1.39 |
| The kernel's threads, mostly for the same | 0.13 | 0.13 | 0.53 |
| Stolen by other virtual machines | 0.14 | 0.26 | 0.70 |
| Waiting for its own disk | 0.00 | 0.00 | 0.03 |
| **Idle** | **4.52** | 4.32 | 4.41 |
| Sent; received, MB/s | 40; 35 | 41; 35 | 16; 301 |
| A bare round trip: median; the slowest 1%, ms | 2.1; 54 | 2.3; 58 | 9.5; 228 |
| **What a desktop waited for, s** | **The mean** | **The middle half** | **The slowest 1%** |
| Writes and flushes | 12.7 | 11.3 | 31.9 |
| Reads under 1 ms, which is less than a round trip | 7.7 | 7.7 | 10.8 |
| Slower reads | 1.8 | 1.0 | 17.3 |
| Attaching and opening | 0.2 | 0.2 | 0.3 |
| **Why the last were last: their machine during their boot** | **The mean** | **The middle half** | **The slowest 1%** |
| Cores stolen | 0.15 | 0.11 | 1.53 |
| Received, MB/s | 39 | 29 | 83 |
| A bare round trip, median, ms | 2.6 | 2.1 | 8.0 |

| The cluster | Measured | Aim |
|---|--:|--:|
| Blocks moved between hosts | 1,647 GB, or 19% of what was read | 5% |
| The oldest unlogged write | 38 s | 10 s |
| Homes passed by; peers replaced¹ | 626; 176 | 50 each |
| The array was busy | 27% | |
| Wrong reads; failed requests; guests hung up on | 0; 0; 0 | 0 |

¹ From the hosts' logs of their takeovers. That daemon had no such metric, so the lab's figure for it had been 0 on real processes since 95a5049c.

**Only 265 of the 4,000 disks were checked on the array,** and all of those were right. They are those of four machines: one that had many of the slowest desktops, two that lost a link, and one that often lost the array.
They took 38 s. A check of all at once had not ended anywhere after 270 s, and was stopped.

### How the limit is counted

The last desktop's requests are replayed in virtual time, with their recorded gaps and no queue anywhere. Each takes 20 µs, which a bare answer of 32 KiB through a Unix socket took on the median machine.
A write takes 1.66 ms more, as the quickest tenth of the round trips between machines did. So the limit is nearly all the round trips of 4,600 writes, and it would be far lower on a real network.

The whole run's limit is the last power-on and that one boot. The schedule fixes it, so its ratio says little. The array needs 8 s for the images and 237 s for the writes, and doesn't bind.

### Why the last were last

Desktops by what their machine was doing during their own boot. Each cell is the median wait in seconds, and the count.

| Cores stolen | Received under 25 MB/s | 25 to 75 | Over 75 |
|---|--:|--:|--:|
| Under 0.25 | 17.6 (1,982) | 20.9 (770) | 29.0 (673) |
| 0.25 to 1 | 22.0 (242) | 25.8 (134) | 37.7 (109) |
| Over 1 | 43.3 (52) | 44.7 (24) | 57.4 (14) |

- **A slower machine.** Of the 40 slowest desktops, 28 ran while their machine had lost over a core. The worst had lost three. The last machine to finish had lost 1.6 during its last boots, and that is the long tail.
  No processor was slower: hashing took 267 to 313 µs a MiB on all.
- **More work.** 21 of the 40, and all of the other 12, ran while their machine received over 75 MB/s of blocks. Every machine had 66 or 67 desktops.
- **Waiting for others** is the greater part of every wait, as writes. While blocks move, the bare round trip slows as the writes do. So they queue in the machines' links, and not in the daemons.
- **No fault** was made, and no guest saw one.

### What it says to do

1. **Move no blocks in the storm.** Each host fetched 13 GB, which is all six boots, although they share nine tenths. In the first 107 s that was 5.5 GB/s, and the median wait was 33 s.
   From 430 s on it was under 0.8 GB/s, and the wait 18 s. Only 1% of the bytes read were waited for from another host: the moving costs through the writes, whose mean went from 5.8 ms to 2.5.
2. **Then 17.6 s are left** on a quiet machine: 9.7 in writes, near their round trips, and 7.7 in reads. A typical read takes eight times a bare answer.
   In one profile of a typical machine, the daemon's main thread spent 17% in the kernel's unlocking, which we take for waking threads, and 6% in `Table::find`.
3. **That alone won't bring the slowest 1% to twice the limit.** Among the desktops that powered on after 450 s, when little moved, they still waited 46 s. A machine that loses a core makes reads three times as slow, and writes twice.
   It has idle cores meanwhile, so we suppose that each wake-up waits for a virtual core. Fewer wake-ups for each request should help. Real hosts lose no time in this way, so read the next table beside its stolen cores.
4. **Logging is late at the array's link, and not for its ops.** That machine took 300 MB/s, and its round trip was four times the others'. 55 times a host sent its requests through other hosts, since the array seemed not to answer it.
5. **Homes and peers change in bouts.** 545 of the homes were passed by between 107 and 321 s, when three links timed out and most of those detours were made. 141 of the changes of peers came in four minutes, in which one machine lost up to three cores.

### What this run doesn't show

- **Yesterday's storm had only 60 desktops,** so most hosts had never run most images. The hosts then had about 95 s of rest. After a whole storm this build would start with more of each boot on each host. The second half of the run is nearer to that.
- **These machines were quiet.** Those of the two runs below lost 0.9 of their cores in the median, and these lost 0.1. So the figures can't be compared, and a gain needs both builds on the same machines.

## The second question

Written before the second run. Since 8ea0c395 hosts keep boots resident, ask for fingerprints first, answer hits without the driver, choose quick peers and ask second homes. Logging has a new floor.

With the same storm and seed, do blocks still move, and what binds once they don't? How much of a write is the bare round trip, and how many wake-ups does it take?
Are the slowest desktops those on a machine that has lost cores, or those mirrored to one? Is logging still late, and why? One machine has no links or uneven neighbours to show these.

## Earlier runs, at 413b4366

Both had the lab's own images, which share nothing, and the same sizes of machine. The array was checked in neither.

| One run each | Cold, seed 701 | After a restart of all hosts, varied, 1,333 desktops in 300 s, seed 702 |
|---|--:|--:|
| 41st longest wait; median; longest stall, s | 491; 130; 52 | at least 281; 63; 14 |
| A desktop's writes, s | 56 | 56 |
| Moved between hosts, of what was read | 4.6 of 9.6 TB | 2.0 of 3.0 TB |
| Homes passed by | 7,456 | 7,300 |
| The oldest unlogged write | 12 minutes | 8 minutes |

In the cold run one guest was hung up on, and the drain had not ended after 9 minutes. In the other, 44 desktops had not finished when it was stopped, and their figures were lost. That is why each machine now records itself.
The late logging led to [the pacer's floor](a-floor-for-logging.md).

## Wrong guesses

- We expected the hosts to be short of cores, as they had been on the noisy machines. These were three quarters idle, and still took 2.5 times the limit.
- The first table ranked machines by their means over the whole run, and showed little: the slowest tenth lost 0.26 cores, and received as much as the others. Neighbours and fetching both come in bouts, so a machine must be measured during the boot in question.
