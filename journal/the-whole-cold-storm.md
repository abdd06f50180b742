# Where the time goes in the whole cold storm

## The questions

Written before the run. The whole storm has not been played from a cold start [since 0.3.0](where-the-time-goes.md#earlier-runs-at-413b4366), whose slowest 1% waited 491 s and whose drain never ended.

1. With the lab's own images and empty hosts, how far are 4,000 desktops from the least wait that the machines could give? Where does the rest go, by the hosts' own measure: to the array, to other hosts, to peers or to their own host?
2. What does a stall of the array for 3 s cost at the peak, and what does a destroyed machine cost later on? Is every disk right afterwards, that machine's too?

One machine has neither the memory of 120 hosts of 8 GB, nor links between them. The smallest cluster that has both is sixty machines of 6 cores with two hosts each, one of 8 for the array, and three for etcd.

## The answers

1. **The slowest 1% wait 252 s, which is 31 times the limit, while the machines are 62% idle and the array is 26% busy.** The first desktops read each image one miss after another, and all who come later catch up with them and wait too.
   Once the images are in the pool, a desktop waits 19 s.
2. **The stall cost its 3 s, and the destroyed machine stalled nobody for over 1 s. All 4,000 disks are right on the array.**
3. Unasked: **two machines that lost half of their cores held their desktops for up to 398 s, and one write for 42 s.** [That is open](#two-starved-machines).

[A later run](#the-same-storm-with-later-programs), with newer programs on slower machines, took 353 s. [On the same machines](#both-builds-on-the-same-machines), the two builds are about level.

```
blockpool-lab fleet init plan storm --seed 705 --ledger-port 6900 …
blockpool-lab fleet play … --generators 2
```

It is one run of 20b9247e, under the lab of 73f4aebd. The machines are virtual, and reach each other through tunnels with a round trip of 2.2 ms when idle. Those of etcd had two cores.
The array's process was stopped from 120 to 123 s, and a machine with two hosts was destroyed at 576 s. Its 66 desktops are left out of all waits. [The command's whole output](trials/cold-storm-at-20b9247e.md) has every other machine.

| How long it took, s | Took | Limit | Times |
|---|--:|--:|--:|
| **The storage wait of the slowest 1% of desktops** | **252** | 8.02 | **31** |
| The same without the two starved machines | 246 | 8.02 | 31 |
| That of the median desktop | 23.7 | 8.02 | 3.0 |
| Until all desktops were ready; until all was logged | 1,220; 1,223 | 931 | 1.31 |
| **When each phase ended, s: half; 90%; the last** | | | **The long tail** |
| Machines: all their desktops have powered on | 890; 898; 900 | | 2 |
| Machines: all their desktops are ready | 936; 947; 1,220 | | 273 |
| Machines: all their writes are logged | 938; 950; 1,223 | | 273 |
| The drain, which is one command for all | 1,245 | | |
| Desktops: ready, from their own power-on | 48; 199; 428 | 31 | 229 |
| Desktops: the storage wait in that | 24; 175; 398 | 8.02 | 223 |
| **Single requests, ms** | **Typical** | **The slowest 1%** | **The slowest** |
| 325 million reads | 0.10 | 23 | 18,656 |
| 20 million writes | 2.3 | 23 | 42,681 |
| 3,934 attaches | 74 | 1,116 | 24,696 |
| **A machine's cores, up to the 90% (947 s)** | **With hosts, of 6** | **The slowest tenth** | **The array's, of 8** |
| Computing: the daemons, or the stand-in array | 1.00 | 1.22 | 0.84 |
| Computing: the desktops' generators | 0.24 | 0.30 | |
| Sending: the tunnel and its relay | 0.74 | 0.88 | 1.23 |
| The kernel's threads, mostly for the same | 0.19 | 0.20 | 0.46 |
| Stolen by other virtual machines | 0.16 | 0.27 | 0.30 |
| Waiting for its own disk | 0.00 | 0.00 | 0.01 |
| **Idle** | **3.74** | 3.22 | 5.18 |
| Sent; received, MB/s | 89; 84 | 93; 82 | 42; 332 |
| A bare round trip: median; the slowest 1%, ms | 2.1; 80 | 2.9; 78 | 2.8; 231 |

[The limit](where-the-time-goes.md#how-the-limit-is-counted) is one boot with no queue anywhere: 37 µs for each request, and 1.32 ms more for a write. It leaves out the cold reads.
The array needs 21.5 s for the 28 GB that were read of the images, so a first desktop can hardly wait less than that. Without guesses it needs far longer, since its misses come one after another.

**What a desktop waited for** is each host's own measure, from `blockpool disk show`. The figures are means, in seconds. Hosts count only a boot's first five minutes, so the rest of a longer one is under "outside the host".

| Desktops that powered on | Count | Wait | The array | Other hosts | Peers | Own host | Takeovers | Outside the host |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| All | 3,934 | 55.5 | 15.5 | 15.1 | 14.4 | 4.2 | 0.3 | 5.7 |
| **In the first 30 s** | 140 | **238** | **111** | **98** | 16.1 | 4.1 | 0 | 7.4 |
| From 30 to 130 s | 433 | 175 | 79.3 | 67.5 | 16.4 | 4.5 | 0 | 6.7 |
| From 130 to 250 s | 520 | 66.3 | 21.0 | 16.5 | 18.3 | 4.5 | 0 | 5.7 |
| From 250 to 575 s | 1,485 | 20.6 | 0 | 0.9 | **11.6** | 3.5 | 0 | 4.4 |
| Later, but for the two starved machines | 1,308 | 25.2 | 0.1 | 3.6 | 12.7 | 4.1 | 0 | 4.6 |
| Later, on those two | 48 | 234 | 1.9 | 38.2 | 80.2 | 23.1 | 24.8 | 62.4 |

| The cluster | Measured | Aim |
|---|--:|--:|
| Sent between hosts for the pool | **4,801 GB, or 51% of what was read** | 5% |
| The oldest unlogged write | **71 s** | 10 s |
| Homes passed by; peers replaced | 4,855; 559. Before the starving 155; 78 | 50 each |
| Wrong reads; failed requests | 0; 0 | 0 |
| Disks checked on the array, all right | 4,000 | |

## Why the last were last

Of the 40 slowest desktops, 10 powered on in the first 30 s, and 30 were on the starved machines. Without those machines, all of the slowest are early ones, and the p99 hardly changes.

### Waiting for the first desktop

Desktops kept powering on, and none was ready before 272 s. Then 1,174 were booting, and 30 s later 333. So the p99 is the time that it takes to read the images once.

| Seconds | New blocks of images, thousands a second | The array received, MB/s | Its round trip: median; 90%, ms | Its ops a second, of 20,000 |
|---|--:|--:|--:|--:|
| 0 to 60 | 50 | 65 | 2.3; 8 | 5,100 |
| 60 to 120 | 29 | 174 | 3.1; 14 | 5,400 |
| 120 to 180 | 14 | 332 | 5.0; 39 | 7,100 |
| 180 to 240 | 14 | 395 | 15; 62 | 8,200 |
| 240 to 300 | 7 | 472 | 36; 200 | 8,800 |

- **Logging slows the cold reads, at the array's link and not for its ops.** A bare stream to that machine got 607 MB/s. The round trip grew fifteenfold while the array had half of its ops to spare.
  Later parts of a boot may also have fewer new blocks, so not all of the fall is due to that.
- **Guessing fades just then.** Hosts read 8.4 GB ahead from the array in the first minute, 5.1 in the second and 1.8 in the third. We suppose that `Headroom` takes the link's delay for a queue of reads. We have not traced it.
- **Other hosts are two fifths of the first desktops' wait.** We suppose that is because a guess is loaded at its page's home, so that reading it still costs a round trip. On one machine that part is small.
- **The convoy writes all at once,** more than the link carries. The oldest write first passed 10 s at about 170 s, stayed over it from 250 s, and was back at 6 s by 410 s.

### Two starved machines

From about 730 s two machines lost 3 to 3.8 of their 6 cores to neighbours, until the end. That was no fault of ours, but it cost more than it should.

- **They went on serving the others.** From 735 to 870 s one of them sent 90 to 109 MB/s, as much as ever, and received 5 to 7. Their median round trip rose to over 500 ms, and their own guests' writes waited in that queue.
  We suppose that what they sent was other hosts' fetching ahead, and that a host whose link is full should refuse it. We have not traced it.
- **Their four hosts lost their memberships 22 times in two minutes,** and came back each time. That moved 967 million directory entries, where the destroyed machine had moved 1 million.
- **36 of their desktops stalled for over 3 s.** Of the other late desktops two did, the longer for 4.1 s, and their median went from 19 to 23 s.

## The two faults

- **The array's stall** met 547 booting desktops. The longest stall of 401 was about 3 s, and five had a longer one. No peer was replaced, three homes were passed by, and the oldest write reached 10 s.
- **The destroyed machine.** 60 peers were replaced within 5 s. The 218 desktops that were booting elsewhere waited 19.7 s in the median, as those before them had, and the longest stall was 0.93 s.
  47 of its 66 disks had been written to, and all are right by the copies of their ledgers. But few of them can have been booting then: 20 s earlier it was one.

## What stands in the way of twice the limit

1. **The first reading of the images,** 272 s where the array's ops need 22. It takes bolder guesses that a full inbound link doesn't stop, brought to the guest's host, and logging that leaves the link without a queue.
2. **Starved machines,** as in every earlier run.
3. **Then 19 s are left.** 11.6 are round trips to peers, and 7.9 are hits and the way to them. The pool still moves half of all that is read, since six boots don't fit on a host.

## What went wrong in measuring

**A first try measured the lab.** All 60 machines sent copies of their ledgers to the array's machine. That is two small packets and their acknowledgements for each write: 22 million, or two thirds of that machine's packets.
The one thread of its tunnel was full at 220 to 370 MB/s, and its round trip passed 100 ms in the median and 3 s in the slowest tenth. **After 626 s no desktop was ready,** and we stopped. No read was wrong, and no disk was checked.
That is the same convoy behind a worse link, so a site with such a link would see it too: new blocks fell to 2,000 a second, and the array was a quarter busy.

In the run above only the machine that was to be destroyed sent copies. On the others, `ledger_port` was set to `null` in `DIR/run/fleet/fleet.json`. `check` on the array's machine then fails at the first disk that has no copy,
so we moved that machine's 66 restored ledgers into `ledgers`, and checked those alone. Every other machine checked its own disks, which took five minutes.

We had expected the first desktops' wait to be nearly all the array's, as it is on one machine.

## The same storm with later programs

The question, written before the run: read-ahead, eviction, admission and polling have changed since. What has that done to the table at full size, and is every byte still right?
Those changes were measured on one machine, which has no links to fill and no room for 120 hosts. So we repeat the run above, with the same plan, faults and numbers of machines.

**It shows no gain: the slowest 1% waited 353 s for 252, and the median 39 s for 24. But the machines differ, and it is one run each,** so these two can't say how much of that is the programs'.
[On the same machines](#both-builds-on-the-same-machines), the first desktops were no slower with 65dd3202.
No read was wrong, and 3,999 disks are right on the array. [The other one](#the-disk-that-failed-its-check) holds later writes than the copy of its ledger knows.

The run is of 65dd3202, which lacks the changes from c17b2088 on. The array was stopped at 120 s again, and the machine was destroyed at 569 s. [The command's whole output](trials/cold-storm-at-65dd3202.md) has the rest.

| | 20b9247e | 65dd3202 |
|---|--:|--:|
| **The machines:** hashing 1 MiB on the median one, µs | 177 | 290 |
| A round trip between hosts: idle; in the storm, ms | 2.2; 2.1 | 2.5; 3.5 |
| Cores stolen: from one with hosts; from the array's | 0.16; 0.30 | 0.25; 1.34 |
| A bare stream to the array's before the storm, MB/s | 607 | 681 |
| **Waits, s:** the limit | 8.02 | 8.51 |
| **The slowest 1% of desktops** | **252** | **353** |
| The same without the most starved machines (two; one) | 246 | 351 |
| The median desktop | 23.7 | 39.0 |
| The median of those that powered on from 450 to 690 s | 19.3 | 30.7 |
| The mean of those of the first 30 s | 238 | 344 |
| Any desktop's mean: for the array; other hosts; peers; its own host | 15.5; 15.1; 14.4; 4.2 | 31.9; 24.8; 19.7; 5.5 |
| The longest stall | 42.4 | 6.7 |
| **Phases, s:** the first desktop is ready | 272 | 351 |
| Machines have all desktops ready: half; 90%; the last | 936; 947; 1,220 | 940; 952; 1,013 |
| Machines have all writes logged | 938; 950; 1,223 | 1,153; 1,159; 1,159 |
| The drain has ended | 1,245 | 1,173 |
| **Requests, ms:** a typical read; the slowest 1% | 0.10; 23 | 0.15; 40 |
| A typical write; the slowest 1% | 2.3; 23 | 3.2; 33 |
| **A machine's 6 cores:** daemons; tunnel and relay; idle | 1.00; 0.74; 3.74 | 1.08; 0.94; 3.31 |
| The daemons' CPU for a request, µs | 172 | 183 |
| **The cluster:** sent for the pool, % of what was read | 51 | 51 |
| The same from 450 to 700 s | 37 | 49 |
| Read from the array, GB; the array was busy, % | 38.7; 26 | 40.5; 27 |
| Read ahead from the array in each of the first three minutes, GB | 8.4; 5.1; 1.8 | 8.0; 6.3; 1.4 |
| The oldest unlogged write, s | 71 | 414 |
| Homes passed by; peers replaced; memberships lost | 4,855; 559; 22 | 451; 297; 0 |
| Wrong reads; failed requests | 0; 0 | 0; 0 |

- **The last were the first again.** All of the 40 slowest powered on in the first minute, and nine of them on one starved machine. Guessing still fades in the third minute, as logging fills the array's link.
  From 120 to 300 s the array gave 9,000 to 10,000 new blocks a second, where it had given 14,000 and then 7,000. Its machine lost at most 0.3 cores in any minute until 420 s, so its starving doesn't explain this part. The hosts' slower processors and round trips may.
- **The pool moves no less.** Between 450 and 700 s, when both runs had read the images, it moved a third more for each byte read. More desktops were booting at once then, which may be the reason. We have not traced it.
- **The oldest write is probably the array's machine's doing.** From 420 s it lost up to 4.4 of its 8 cores, and in its worst minute it received 116 MB/s, where the desktops write about 350. The unlogged data grew to 55 GB.
  Desktops hardly noticed: those that powered on after 575 s waited 30 s in the median, and no attach took over 4.6 s.
- **The shorter tail of the machines is no proof of a gain.** One machine lost over 3 cores from 300 to 600 s, and its hosts kept their memberships. But its round trip stayed at 75 ms or less in the median, where those of the first run had passed 500.

To tell the programs from the machines, we then [ran both builds in turn](#both-builds-on-the-same-machines).

### The disk that failed its check

The 3,934 disks of the surviving machines passed. The check of the destroyed machine's 66 failed: `block 3896761 of desktop-299 is wrong on the array`.

A block's content names the write that made it, so we compared all 66 with the copies of their ledgers, block by block. 65 match. That desktop was writing when its machine was destroyed, and the copy ends with its write 3,134.
**73 blocks differ, and each holds one of its own writes 3,135 to 3,151.** None holds anything older than the copy requires. So the last notes were lost with the machine, which [the lab's manual](../docs/lab.md) warns of.
Which of those last writes were acknowledged is unknown, so they are unchecked.

We also took `blockpool report`'s 1,370 boots "still under way" for a collapse at first. That was about the number of power-ons in the last five minutes, and not that of desktops that weren't ready, which was 331 at 390 s.

## Both builds on the same machines

The question, written before the run: is 65dd3202 slower than 20b9247e, or was it the machines? Only both builds in turn, on one cluster of the same shape, can tell.

**It was the machines, as far as two runs of each can tell. The first desktop was ready after 220 and 265 s with 65dd3202, and after 261 and 271 s with 20b9247e.** Nor is a gain shown: the newer build's runs differ by more than the builds do.

We played the storm's start at the same rate (`--desktops 1400 --spread 315s`, seed 705) under the lab of 65dd3202, with no faults, no copies of ledgers and no check of the disks. A bare stream to the array's machine got 572 MB/s.

| In the order of the runs | 20b9247e | 65dd3202 | 20b9247e | 65dd3202 |
|---|--:|--:|--:|--:|
| **The first desktop is ready, s** | **261** | **220** | **271** | **265** |
| The wait of the slowest 1%, s | 245 | 256 | 248 | 273 |
| **The same without two starved machines,** the same two in all runs | **242** | **207** | **246** | **240** |
| The median wait, s | 90 | 60 | 98 | 94 |
| Sent for the pool in the first 300 s, GB | 1,952 | 1,946 | 1,899 | 1,882 |
| The same, % of what was read | 67 | 66 | 66 | 66 |
| The oldest unlogged write, s | 36 | 32 | 39 | 36 |
| Cores stolen until the first was ready: from a machine with hosts, mean | 0.31 | 0.32 | 0.37 | 0.35 |
| From the worst two | 1.1; 1.1 | 3.2; 2.3 | 3.2; 1.6 | 3.1; 1.8 |
| From the array's | 0.07 | 0.04 | 0.12 | 0.11 |
| The record ends, s; desktops not ready by then | 389; 0 | 489; 23 | 356; 87 | 355; 98 |

- **The plain p99 is 4 and 10% higher with 65dd3202.** In both of its runs all 14 of the slowest desktops were on those two machines. They lost more cores than in the run before, but we can't rule out that this build copes worse with starving.
- **Three runs were cut short** for lack of time. Desktops that weren't ready count with their waits so far, so those plain p99s are lower bounds. No read was wrong, and no request failed.
- **This doesn't test the rest of the storm,** where the later run had the higher median and moved more for the pool. Nor does it test processors as slow as that run's. The medians here are of the start alone.
