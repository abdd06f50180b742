# Where the time goes in the whole storm

There are three runs: [at 8ea0c395](#the-answer-at-8ea0c395), [at 41aa5e0c](#the-second-run-at-41aa5e0c), where logging broke down, and [at d6ca98c2](#the-third-run-at-d6ca98c2), whose table has all three.
The page ends with [what stands in the way of twice the limit](#what-stands-in-the-way-of-twice-the-limit). Later runs [compare it with 0.3.0](the-whole-storm-against-0.3.0.md), and [start cold](the-whole-cold-storm.md).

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

## The second question

Written before the second run. Since 8ea0c395 hosts keep boots resident, ask for fingerprints first, answer hits without the driver, choose quick peers and ask second homes. Logging has a new floor.

With the same storm and seed, do blocks still move, and what binds once they don't? How much of a write is the bare round trip, and how many wake-ups does it take?
Are the slowest desktops those on a machine that has lost cores, or those mirrored to one? Is logging still late, and why? One machine has no links or uneven neighbours to show these.

## The second run, at 41aa5e0c

**The slowest 1% wait 140 s, which is 18 times the limit of 7.73 s, and the writes were never all logged.** Boots move no blocks any more, and the median desktop on a quiet pair of machines waits 15.3 s.
But logging starved, the hosts took a slow array for lost paths, and 15 attaches failed. No read was wrong. **No disk could be checked on the array.**

It is one run, with the same command, seed and sizes, and with `host.clock_may_stop` false as before. [The whole output](trials/second-morning-at-41aa5e0c.md) has every machine.

**The machines are other ones, so only like cells can be compared, and the totals can't.** Nothing here shows whether 8ea0c395 would have done better on them.

| The machines | 8ea0c395 | 41aa5e0c |
|---|--:|--:|
| A bare round trip, median: before the storm; in it, ms | 2.2; 2.1 | 3.5; 2.9 |
| Cores stolen, of 6: the mean; the slowest tenth | 0.14; 0.26 | 0.81; 2.12 |
| Cores stolen from the array's machine, of 8 | 0.70 | 2.48 |
| Hashing 1 MiB, µs | 267 to 313 | 163 to 230 |

All hosts had finished pulling before the storm, 3.14 GB each. From its first resident block that took the median host 60 s, and the slowest 260 s.
They began during yesterday's boots, which one slow machine drew out to over five minutes. The median host was done 136 s before the start, and the last 29 s before.

| How long it took, s | 8ea0c395 | 41aa5e0c | Its limit | Times |
|---|--:|--:|--:|--:|
| **The storage wait of the slowest 1% of desktops** | 51.6 | **140** | 7.73 | **18** |
| That of the median desktop | 19.8 | 26.0 | 7.73 | 3.4 |
| Those two, of the 1,612 that were ready before the detours began | | 70; 22.0 | 7.73 | 9.0; 2.8 |
| Until all desktops were ready | 978 | 1,038 | 931 | 1.12 |
| Until all was logged | 980 | **not by 1,196** | 931 | |
| **When each phase ended, s: half; 90%; the last** | | | | **The long tail** |
| Machines: all their desktops have powered on | 891; 899; 900 | 891; 899; 900 | | 1 |
| Machines: all their desktops are ready | 934; 942; 978 | 944; 968; 1,038 | | 70 |
| Machines: all their writes are logged; the drain | 938; 946; 980; 1,004 | never | | |
| Desktops: ready, from their own power-on | 44; 58; 116 | 51; 88; 266 | 31 | 178 |
| Desktops: the storage wait in that | 20; 33; 85 | 26; 60; 226 | 7.73 | 165 |
| **Single requests, ms: typical; the slowest 1%; the slowest** | | | | |
| 297 million reads | 0.16; 2.9; 2,483 | 0.14; 5.1; 83,752 | 0.019 | |
| 18 million writes | 2.4; 25; 902 | 3.0; 23; 125,091 | 1.64 | |
| 4,000 attaches | 121; 801; 2,139 | 579; 43,487; 64,425 | | |
| **A machine's cores, up to the 90% (968 s)** | **With hosts, of 6** | **With hosts** | **The slowest tenth** | **The array's, of 8** |
| Computing: the daemons, or the stand-in array | 0.59 | 0.59 | 0.73 | 0.85 |
| Computing: the desktops' generators | 0.27 | 0.27 | 0.35 | |
| Sending: the tunnel and its relay | 0.45 | 0.35 | 0.37 | 1.16 |
| The kernel's threads, mostly for the same | 0.13 | 0.10 | 0.11 | 0.38 |
| Stolen by other virtual machines | 0.14 | 0.81 | 2.12 | 2.48 |
| Waiting for its own disk | 0.00 | 0.00 | 0.00 | 0.02 |
| **Idle** | 4.52 | **3.91** | 2.34 | 3.22 |
| Sent; received, MB/s | 40; 35 | 19; 15 | 16; 12 | 6; 242 |
| A bare round trip: median; the slowest 1%, ms | 2.1; 54 | 2.9; 51 | 5.1; 57 | 63; 1,129 |
| **What a desktop waited for, s** | **The mean** | **The mean** | **The middle half** | **The slowest 1%** |
| Writes and flushes | 12.7 | 16.7 | 14.3 | 74.9 |
| Reads under 1 ms | 7.7 | 7.6 | 7.7 | 8.3 |
| Slower reads | 1.8 | 6.5 | 3.2 | 67.8 |
| Attaching and opening | 0.2 | 3.0 | 1.7 | 15.7 |
| **Their machine during their boot** | | | | |
| Cores stolen | 0.15 | 0.84 | 0.71 | 3.03 |
| Received, MB/s | 39 | 14 | 16 | 16 |
| A bare round trip, median, ms | 2.6 | 3.0 | 2.8 | 7.9 |

[The limit is counted as before](#how-the-limit-is-counted), with 19 µs for an answer and 1.62 ms for a round trip.

| The cluster | 8ea0c395 | 41aa5e0c | Aim |
|---|--:|--:|--:|
| Sent between hosts for the pool, until 420 s; in all, GB | in all 1,647 | 1.6; 672, nearly all of it detours | |
| The same, of what was read | 19% | 0.04%; **7.7%** | 5% |
| Reads that skipped the driver | none | 80% | |
| The oldest unlogged write | 38 s | **716 s** | 10 s |
| Homes passed by; peers replaced | 626; 176 | 0; **569**, of which 1 before 900 s | 50 each |
| The array was busy | 27% | 25% | |
| Wrong reads; failed attaches | 0; 0 | 0; **15** | 0 |
| Disks checked on the array | 265 | **0** | |

The four slowest machines' disks were to be checked. Their drains failed or had not ended after 110 s, and the check gave no answer in 45 s. So this run doesn't show that no write was lost.

### Why logging broke down

| Seconds | Written by guests; to the array; logged, MB/s | The array's round trip, ms | Unlogged at the end, GB |
|---|--:|--:|--:|
| 0 to 420 | 321; 178; 165 | 10 | 45 |
| 450 to 900 | 349; 276; 182 | 275 | 99 |
| 1,040 to 1,190 | 0; 378; **14** | 230 | about 123 |

1. **The floor sat at its least share.** The oldest write was 106 s old after 130 s, with the array 16% busy. One host needed 4,127 ops a second and allowed itself 41.27, which is exactly `LEAST_SHARE`. Its socket to the array was empty.
   From 240 to 900 s, 100 to 120 hosts allowed themselves under 1.2% of their need. From the code: each standstill of the array's machine delays all hosts, so it passes for a queue, cuts the share, and restarts a wait of up to 30 s.
   22058bc7 and 99c65c2f [change that](the-floor-on-a-full-array.md#an-array-that-stands-still-now-and-then). We don't know that this machine's link could have taken 321 MB/s.
2. **A slow array passed for lost paths.** At 402 s the array's machine lost 4 cores, and its link filled at under 200 MB/s. From 422 s on, hosts said 6,871 times that the array answered others and not them. All 120 did.
   The pool's lane then carried about 1 GB/s, and the array got half as much again as was logged. 420 desktops stalled for over 10 s at once, and the 15 attaches failed with "can't serve it yet". Those desktops booted later.
3. **Then the disks went round.** An owner with a lost path and no writer leaves its disk to its peer (`next_resignation`), whose path seems lost too. We read that from the code; the logs show disks passing from peer to peer, up to epoch 31.
   Once the guests hung up there were 230 takeovers a second, and the logs' lane carried 2.7 GB/s. etcd's machines, of one core each, had no idle time left, and memberships expired 950 times.
   `blockpool drain` said "no host is running", and `status` printed nothing in 15 s. The backlog did not shrink in the 150 s after the last desktop was ready, although the array's machine had its cores back.

d6ca98c2 [ends the second](any-path-to-the-array.md#an-array-whose-link-is-full), and with it the cause of the third. All three fixes are shown only in virtual time: the third run had them, but its array was never slow.
All machines saved their records at 400 s, which may have helped to begin the bout. The profiles of that minute began at 435 s, after the detours.

### Why the last were last

These are the desktops that were ready before the detours. Each cell is the median wait in seconds, and the count. In brackets is the median at 8ea0c395, for the same 420 s.

| Cores stolen from its own machine | From its peer's: under 0.25 | 0.25 to 1 | Over 1 |
|---|--:|--:|--:|
| Under 0.25 | **15.3**, 272 (23.2) | 17.3, 230 (28.9) | 21.3, 79 (28.5) |
| 0.25 to 1 | 20.9, 277 (30.7) | 23.6, 257 (41.9) | 28.8, 111 |
| Over 1 | 33.9, 132 (47.5) | 38.5, 186 | 42.4, 68 |

Like cells are 25 to 44% lower than while the first run was fetching. Once it had fetched, its quietest cell was 17.4 s. These processors are faster, which accounts for an unknown part of both differences.

- **A slower machine.** The desktop's own machine costs 19 s, and its peer's 6 s. All of the 40 slowest of these had lost over a core on their own, and 15 on their peer's too.
  In the whole run 36 of the 40 slowest had, and 31 were on two machines that lost 2.8 cores throughout. Without those two the slowest 1% wait 96 s.
- **Waiting for others.** The four other desktops, and many of those 36, stalled for up to 125 s during the detours.
- **More work** played no part: every machine had 66 or 67 desktops, and none fetched a boot. **No fault** was made.
- **Choosing quick peers gained little.** The chosen peers' round trip was 2.38 ms, and any machine's 2.51. Of these desktops 24% ran on a machine that had lost over a core, and 16% were mirrored to one.

### What a request waits for

Until 420 s a write's mean was 3.5 ms, and so was that of a bare round trip. Later, a bare exchange over TCP took 2.9 ms with 4 KiB, and 3.5 ms with 64 KiB.

The table is from traces of system calls and wake-ups, of 3 s each: six on machines that had lost under 0.25 cores, and four on ones that had lost 1.8 to 3.6. It has single requests and medians, in µs. Tracing adds to them.

| | Quiet: on the driver | On its own thread | Slow: on the driver | On its own thread |
|---|--:|--:|--:|--:|
| **A write of 4 KiB** | **2,306** | **2,471** | **5,005** | **5,173** |
| Until the daemon has it | 67 | 71 | 144 | 151 |
| Until it is sent to the peer | 37 | **112** | 61 | **221** |
| The network, and the peer | 1,961 | 2,070 | 3,652 | 3,541 |
| Until the reply is sent | 112 | 89 | 254 | 168 |
| Until the guest has it | 67 | 59 | 148 | 148 |
| Wake-ups of the owner; its system calls¹ | 2; 8 | 3; 11 | | |
| **A read** | **135** | **105** | **395** | **190** |
| Until the daemon has it; its work; until the guest has it | 53; 18; 57 | 45; 6; 50 | 124; 33; 119 | 76; 8; 77 |
| The mean of the whole read | 173 | 121 | 900 | 700 |

¹ Read from one trace.

- **A peer** takes one wake-up and four system calls: 127 µs on a quiet machine, and 328 on a slow one. Waking the guest is one more.
- **A guest's own thread makes a write slower** by 75 µs at the hand-over, which is 3%. On a slow machine it is 160 µs, and 450 in the mean. It saves each read 30 µs, and there are sixteen reads for a write.
- **A wake-up** of the daemon takes 37 µs on a quiet machine, 46 in the mean and 217 for the slowest 1%. On a slow one it takes 73, 344 and 4,225.
- **The profiles agree.** A quiet machine was 89% idle. On one that had lost 4.5 cores, 73% of the hit threads' samples were in the kernel's unlocking, which we take for waking threads. The daemon's busiest function, `Table::find`, had 0.5% of all samples.

### Wrong guesses in this run

- When the pool's traffic rose, I took it that the backlog had pushed the resident boots out. They stayed at 3.14 GB on every host until 900 s, and 0.7 GB was prefetched from other hosts until 968 s.
- I blamed the moving disks on the new hand-over of backlogs. Only a host that stops does that.

### What stood in the way then

Twice the limit is 15.5 s.

1. **Logging must survive an array that is slow for everybody.** With the detours, desktops stalled for up to 125 s, and in the end 14 of each 378 MB that the array took were logged.
2. **Stolen cores.** Before the detours, all of the 40 slowest had lost over a core. A wake-up's mean is then 344 µs and not 46. A hit has only two left, one each way, so the daemon can't drop one while guests use a socket. We have not measured hosts that own their cores.
3. **On a quiet pair, the median is at twice the limit, and the slowest 1% wait 20.1 s.** Of the median's 15.3 s, 8.6 are writes, and 85% of a write is the network and the peer. 6.5 are reads, and 95 of a hit's 105 µs pass on its way to the daemon and back.
   The limit allows a read 19 µs, since it was measured between threads that hardly sleep. So the next gain is a front end with fewer wake-ups, such as [vhost-user-blk](hits-skip-the-driver.md#the-options), and not less work in the daemon.

## The third question

Written before the third run. 22058bc7 and 99c65c2f change the floor for logging, and with d6ca98c2 a host takes no detour while its own path gives slow answers. They have been shown only in virtual time.

With the same storm and seed, what do the slowest 1% wait, how old does the oldest unlogged write get, and does the site drain?
One machine has no array whose link fills for 120 hosts at once. If the machines are quiet, nothing tests these changes, and the run must say so.

## The third run, at d6ca98c2

**The slowest 1% wait 89 s, which is 11.8 times the limit of 7.57 s. All writes were logged 2 s after the last desktop was ready, and the site drained.**
The oldest unlogged write was 52 s as the hosts report it, in one of two stalls of the network, and under 9 s otherwise. One guest was hung up on. No read was wrong.

**The fixes of the floor and of the detours are still untested at this size.** The array's machine was quiet: it never lost over 0.3 cores in ten seconds, and it took all that was written.
So neither cause of the second run's breakdown came about, and 41aa5e0c might have done as well here. The run shows only that logging keeps up with the fixes on a sound array. We made no fault.

It is one run, with the same command, seed, sizes and settings. Every host held its 3.14 GB of boots at the start. [The whole output](trials/second-morning-at-d6ca98c2.md) has every machine.
**These are other machines again, so the totals don't rank the builds.**

| The machines | 8ea0c395 | 41aa5e0c | d6ca98c2 |
|---|--:|--:|--:|
| A bare round trip, median: before the storm; in it, ms | 2.2; 2.1 | 3.5; 2.9 | 3.9; 2.3 |
| Its slowest 1% in the storm, ms | 54 | 51 | 118 |
| Cores stolen, of 6: the mean; the slowest tenth | 0.14; 0.26 | 0.81; 2.12 | 0.48; 1.39 |
| The array's machine: cores stolen, of 8; its round trip, ms | 0.70; 9.5 | 2.48; 63 | **0.06; 2.5** |
| Hashing 1 MiB, µs | 267 to 313 | 163 to 230 | 257 to 370 |

| How long it took, s | 8ea0c395 | 41aa5e0c | d6ca98c2 | Its limit | Times |
|---|--:|--:|--:|--:|--:|
| **The storage wait of the slowest 1% of desktops** | 51.6 | 140 | **89.0** | 7.57 | **11.8** |
| That of the median desktop | 19.8 | 26.0 | 19.1 | 7.57 | 2.5 |
| Until all desktops were ready | 978 | 1,038 | 961 | 930 | 1.03 |
| Until all was logged | 980 | not by 1,196 | 963 | 930 | 1.03 |
| **When each phase ended, s: half; 90%; the last** | | | | | **The long tail** |
| Machines: all their desktops have powered on | 891; 899; 900 | 891; 899; 900 | 891; 899; 900 | | 1 |
| Machines: all their desktops are ready | 934; 942; 978 | 944; 968; 1,038 | 932; 949; 961 | | 12 |
| Machines: all their writes are logged | 938; 946; 980 | never | 935; 951; 963 | | 12 |
| The drain, which is one command for all | 1,004 | never | 1,026 | | |
| Desktops: ready, from their own power-on | 44; 58; 116 | 51; 88; 266 | 44; 74; 189 | 31 | 115 |
| Desktops: the storage wait in that | 20; 33; 85 | 26; 60; 226 | 19; 47; 127 | 7.57 | 81 |
| **Single requests, ms: typical; the slowest 1%; the slowest** | | | | | |
| 297 million reads | 0.16; 2.9; 2,483 | 0.14; 5.1; 83,752 | 0.15; 3.5; 8,154 | 0.021 | |
| 18 million writes | 2.4; 25; 902 | 3.0; 23; 125,091 | 2.6; 21; 13,422 | 1.59 | |
| 4,000 attaches | 121; 801; 2,139 | 579; 43,487; 64,425 | 103; 8,221; 16,039 | | |
| **A machine's cores, up to the 90% (949 s)** | **With hosts, of 6** | **With hosts** | **With hosts** | **The slowest tenth** | **The array's, of 8** |
| Computing: the daemons, or the stand-in array | 0.59 | 0.59 | 0.50 | 0.59 | 0.85 |
| Computing: the desktops' generators | 0.27 | 0.27 | 0.29 | 0.34 | |
| Sending: the tunnel and its relay | 0.45 | 0.35 | 0.29 | 0.30 | 1.31 |
| The kernel's threads, mostly for the same | 0.13 | 0.10 | 0.09 | 0.09 | 0.55 |
| Stolen by other virtual machines | 0.14 | 0.81 | 0.48 | 1.39 | 0.06 |
| Waiting for its own disk | 0.00 | 0.00 | 0.00 | 0.00 | 0.02 |
| **Idle** | 4.52 | 3.91 | **4.44** | 3.31 | 5.19 |
| Sent; received, MB/s | 40; 35 | 19; 15 | 11; 6 | 11; 4 | 13; 301 |
| **What a desktop waited for, s** | **The mean** | **The mean** | **The mean** | **The middle half** | **The slowest 1%** |
| Writes and flushes | 12.7 | 16.7 | 14.3 | 11.4 | 62.1 |
| Reads under 1 ms | 7.7 | 7.6 | 7.9 | 7.6 | 11.0 |
| Slower reads | 1.8 | 6.5 | 3.0 | 0.9 | 23.9 |
| Attaching and opening | 0.2 | 3.0 | 0.4 | 0.2 | 2.1 |
| **Their machine during their boot** | | | | | |
| Cores stolen | 0.15 | 0.84 | 0.52 | 0.30 | 2.14 |
| Received, MB/s | 39 | 14 | 6 | 7 | 4 |
| A bare round trip, median, ms | 2.6 | 3.0 | 2.8 | 2.2 | 15.7 |

[The limit is counted as before](#how-the-limit-is-counted), with 21 µs for an answer and 1.56 ms for a round trip.

| The cluster | 8ea0c395 | 41aa5e0c | d6ca98c2 | Aim |
|---|--:|--:|--:|--:|
| Sent between hosts for the pool, of what was read | 19% | 7.7% | 0.10% | 5% |
| The oldest unlogged write | 38 s | 716 s | **52 s**; outside the stalls 8.9 s | 10 s |
| Unlogged at most, GB | | about 123 | 1.6 | |
| Detours | 55 | 6,871 | 6, all in the stalls | |
| Homes passed by; peers replaced | 626; 176 | 0; 569 | 49; **102**, of which 93 by 188 s | 50 each |
| The array was busy | 27% | 25% | 27% | |
| Wrong reads; failed attaches or connections | 0; 0 | 0; 15 | 0; **1** | 0 |
| Disks checked on the array | 265 | 0 | 333 | |

**Only 333 of the 4,000 disks were checked,** and all of those were right. They are those of the four machines with the longest median wait, and of the one whose guest was hung up on.
After the drain `status` showed all 120 hosts up, and every disk clean.

### Two stalls of the network

At 68 s and at 148 s the median round trip between all machines rose from under 3 ms to about 95, and it took some 15 s to come back. Some connections timed out.
The hosts' traffic had not risen before, and no records were being saved. So we take the cause to be outside the machines, but have not found it.

- **The site came back by itself.** 73 memberships expired, and 27 desktops stalled for over 10 s, the longest for 16 s. No desktop outside the stalls had a stall of over 3.4 s.
- **One guest was hung up on.** Its host lost its links to the disk's peer, and its membership. Another host took the disk over while writes were unanswered, and the daemon then closes the connection.
  That desktop was ready 189 s after its power-on, the longest of all.
- **The age of 52 s is doubtful.** On one host the gauge went from under 10 s to 45 between two samples 2 s apart, and no write ages so fast. We suppose that a peer that takes over counts a copy
  which its owner had already logged. We have not traced that, so the figure stands.

### The drain fills etcd

The drain took about a minute, with nothing left to log. From 970 to 1,000 s one of etcd's machines, of one core each, had no idle time, and 275 memberships expired. The network was quiet, and the last desktop was ready.
Disks did not go round as in the second run: none passed epoch 8. We have not tried etcd on larger machines.

### Why the last were last

| Desktops | Count | Median wait, s | The slowest 1%, s |
|---|--:|--:|--:|
| Booting at some time between 68 and 165 s, which spans both stalls | 642 | 38.4 | 107 |
| All others | 3,358 | 17.6 | 73.9 |
| Of those, with under 0.25 cores stolen from their own machine and from their peer's | 1,578 | 15.6 | 19.5 |

These are the 3,358. Each cell is the median wait in seconds, and the count. In brackets is the second run's, before its detours.

| Cores stolen from its own machine | From its peer's: under 0.25 | 0.25 to 1 | Over 1 |
|---|--:|--:|--:|
| Under 0.25 | **15.6**, 1,578 (15.3) | 17.8, 396 (17.3) | 23.1, 150 (21.3) |
| 0.25 to 1 | 21.4, 519 (20.9) | 23.2, 136 (23.6) | 30.4, 88 (28.8) |
| Over 1 | 36.1, 345 (33.9) | 35.3, 105 (38.5) | 46.0, 41 (42.4) |

Like cells are within a tenth of the second run's, although the processors are slower.

- **A fault,** though not one of ours: 39 of the 40 slowest booted during the stalls of the network.
- **A slower machine.** 27 of the 40 had lost over a core, against 18% of all desktops. Outside the stalls, all of the 40 slowest had.
- **Waiting for others.** Writes, which wait for a peer, are 62 s of the slowest desktops' mean of 99.
- **More work** played no part. Every machine had 66 or 67 desktops, and 0.35 of the 8,682 GB read were waited for from another host.

### A wrong guess in this run

A first table said that all was never logged. Each machine had saved its record as its own desktops ended, before their last writes were logged. Records must be saved after the drain.

## What stands in the way of twice the limit

Twice the limit is 15.1 s, and the slowest 1% wait 89 s. The machines are three quarters idle and the array is 27% busy, so desktops wait for wake-ups and round trips, and not for work.

| What stands in the way | The slowest 1% without the desktops that met it, s | The measurement |
|---|--:|---|
| 1. Stalls of the network | 73.9 | Desktops that met one waited 38.4 s in the median, and the others 17.6. Every write waits for its peer |
| 2. Stolen cores, as well | 19.5 | With over a core stolen from their own machine, the median's reads take 18.7 s and not 6.7, and its writes 17.6 s and not 8.7. In the second run's traces a wake-up's mean went from 46 µs to 344 |
| 3. The cost of each request on a quiet pair | | The median there is 15.6 s. Its writes take 8.7 s, which is near their round trips. Its reads take 6.7 s: the run's typical read takes 150 µs, and the limit allows 21 |

Those figures pick desktops from one run. We have not measured hosts that own their cores, or a real network.

Even there, the third would remain, and it is the one in our hands. In [the traces](#what-a-request-waits-for), 95 of a hit's 105 µs pass on its way to the daemon and back.
So the next gain is a front end with fewer wake-ups, such as [vhost-user-blk](hits-skip-the-driver.md#the-options). A faster network would lower the limit too, and make the reads' share larger.

Whether logging now survives an array that is slow for everybody is still to be shown at this size. That needs a run with the array's link capped below the 330 MB/s that the storm writes.
