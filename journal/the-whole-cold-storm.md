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
