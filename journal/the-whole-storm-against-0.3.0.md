# The whole storm, in turn with 0.3.0

## The questions

Written before the runs. [The earlier runs](where-the-time-goes.md) each had other machines, so none gives a ratio.

1. On a second morning with alike images, what do the slowest 1% of 4,000 desktops wait with 7acca02a, and with 0.3.0 (413b4366) on the same machines? The target is a ratio of 0.25.
2. What does [polling](polling.md) cost there, and does the drain still fill etcd's machines of one core?
3. Over vhost-user, who stalls when a machine is destroyed, and are its disks whole? Does logging recover after two minutes in which the array's link carries less than the storm writes?

120 hosts of 8 GB don't fit on one machine. The smallest cluster that holds them is sixty machines of 6 cores, one of 8 for the array, and three of 1 for etcd.

## The ratio

**The slowest 1% wait 78.6 s, against 114 s with 0.3.0. That is 0.69, and the target of 0.25 is missed.** The median desktop waits 16.8 s against 22.5.

**It is one run each,** in that order, on the same machines and with the same seed. Machines drift, and the slowest 1% are the desktops of three or four machines that lost half of their cores.
So the ratio is rough: by thirds of the storm it was 0.42, 0.59 and 1.56.

```
blockpool-lab fleet init plan storm --start second-morning --alike --vary --earlier-desktops 60 --seed 704 --programs DIR …
blockpool-lab fleet play … --generators 2
```

The lab of 7acca02a played both builds over NBD, and both attached their disks by commands. `scripts/build-baseline` built 0.3.0. The hosts rested for 65 and 71 s between the two mornings.
The machines are virtual, on AMD EPYC, and reach each other through tunnels. The whole tables are of [7acca02a](trials/second-morning-at-7acca02a.md) and of [0.3.0](trials/second-morning-at-413b4366.md).

| | 0.3.0 | 7acca02a | Ratio |
|---|--:|--:|--:|
| **The storage wait of the slowest 1%, s** | **114** | **78.6** | **0.69** |
| That of the median desktop | 22.5 | 16.8 | 0.75 |
| [The limit](where-the-time-goes.md#how-the-limit-is-counted) | 6.5 | 6.6 | |
| A desktop's mean in reads; in writes | 11.9; 16.7 | 8.3; 11.9 | 0.70; 0.71 |
| A read, ms: typical; the slowest 1% | 0.13; 4.2 | 0.096; 3.1 | |
| A write | 2.5; 35 | 2.4; 16 | |
| An attach | 139; 476 | 160; **1,107** | |
| The longest stall, s | 1.9 | **3.5** | |
| Sent between hosts for the pool, of what was read | 19% | 0.21% | |
| Homes passed by; peers replaced | 134; not counted | 0; 3 | |
| The oldest unlogged write, s | 683, and growing | **81** | |
| Unlogged at most; when the last desktop was ready, GB | 60; 43 | 5.9; under 0.1 | |
| From the last desktop to the end of the drain, s | not waited for | 11 | |
| Memberships that expired | 252 | 0 | |
| The daemons' CPU for a request, µs | 94 | 100 | 1.07 |
| Wrong reads or failed requests, of 297 million reads | 0 | 0 | |
| Disks checked on the array, all right | 0 | 533 of 4,000 | |
| **The machines** | | | |
| Cores stolen, of 6: the mean; the slowest tenth of the machines | 0.60; 1.76 | 0.50; 1.32 | |
| Desktops whose machine lost over 2 cores | 268 | 202 | |
| A bare round trip, median, ms: before the storm; in it | 2.5; 2.6 | 2.4; 2.2 | |
| Its slowest 1% in the storm | 65 | 17 | |
| The array's machine: cores stolen, of 8; its round trip, ms | 0.67; 3.0 | 0.91; 6.2 | |

The hosts' machines lost a little more under 0.3.0, which favours 7acca02a. Some of that, and of the slower round trips, may come from 0.3.0's own traffic.

### Like for like

Desktops by the cores stolen during their boot. Each cell has 0.3.0 and then 7acca02a, in seconds.

| From its own machine | From its peer's | Desktops | Median wait | Ratio | The slowest 1% | Ratio |
|---|---|--:|--:|--:|--:|--:|
| Under 0.25 | Under 0.25 | 758; 1,050 | 14.3; 13.0 | 0.91 | 34.1; 19.3 | 0.57 |
| | 0.25 to 1 | 612; 656 | 17.2; 15.2 | 0.89 | 39.0; 22.2 | 0.57 |
| | Over 1 | 307; 142 | 26.0; 18.8 | 0.72 | 77.4; 28.0 | 0.36 |
| 0.25 to 1 | Under 0.25 | 660; 767 | 20.6; 17.4 | 0.85 | 44.6; 26.3 | 0.59 |
| | 0.25 to 1 | 552; 558 | 23.7; 19.1 | 0.81 | 53.8; 31.5 | 0.59 |
| | Over 1 | 323; 130 | 33.9; 25.4 | 0.75 | 66.8; 38.5 | 0.58 |
| Over 1 | Under 0.25 | 327; 331 | 40.5; 29.2 | 0.72 | 121; 97.2 | 0.80 |
| | 0.25 to 1 | 330; 298 | 48.2; 32.8 | 0.68 | 157; 106 | 0.67 |
| | Over 1 | 131; 68 | 55.7; 52.1 | 0.94 | 146; 119 | 0.82 |

No cell reaches the target.

### Why it is missed

- **The gain is in the first five minutes, while 0.3.0 moves blocks.** On quiet pairs the median is then 20.1 s against 13.1. In the last five minutes it is 13.4 against 13.2, since 0.3.0's hosts then hold the boots too.
- **The slowest 1% are on starved machines with either build.** All 40 had lost over 3 of 6 cores with 7acca02a, and over 2.6 with 0.3.0. A boot waits for about 80,000 wake-ups of its guest, and each is slow there.
- **Writes are over half of the wait,** and each waits for a round trip of about 2 ms. On a quiet pair they take 7.8 s against 8.1, and reads 4.8 against 6.0.
- **We expected too much.** When the target was set, 0.3.0 had waited over 280 s after a restart, on other machines. Here a quarter of its wait is 28.5 s, and only desktops on machines that lost under half a core came near that.

We have still not measured hosts that own their cores, a real network, or the lab's own images.

### Polling, and etcd

The two daemons of a machine used 0.55 cores, against 0.52 with 0.3.0. **Polling took 0.12 of those,** which is 22 µs a request, and 87% of the polls found work. 96% of all reads skipped the driver.
The machine that lost most, 1.9 cores, still polled for 0.10, so stolen time hardly stops it. No run had polling off, so its own gain is unknown.

The drain no longer fills etcd's machines of one core: until its end each had 14% or more idle in any ten seconds. Afterwards all 120 hosts were up, and all disks clean.
With 0.3.0 they were full from 934 s, as the desktops detached. Most machines' detaches then failed, after their desktops' waits had been counted.

### An array that was slow by chance

From 430 to 630 s of 7acca02a's run, the array's machine lost 1.7 cores, and its round trip rose to between 25 and 95 ms. For a minute the hosts logged 237 MB/s, where they need about 310.
[The second run](where-the-time-goes.md) broke down in such a bout. This time there were 10 detours in all, and logging had caught up by 660 s. Two shorter bouts followed.
But it was uneven: the median host's oldest write stayed under 10 s, while the worst reached 81 s. Before the bout none passed 8 s.

## A dead machine and a full link

**A dead machine cost the others almost nothing. Logging did not recover from the full link until the storm had ended.**

This is 7acca02a again, with `--through vhost-user --ledger-port 6900 --desktops 2000 --spread 450s`. So it is **half the storm, at the same rate,** and one run. [The whole table](trials/second-morning-with-faults.md).
One machine with two hosts was destroyed at 119 s. From 218 to 338 s the array's link was capped at 250 MB/s, where it had carried 320. No read was wrong, and no request failed on the other machines.

The slowest 1% waited 66.2 s, and the median 14.8 s. Before the cap, the median on a quiet pair was 12.3 s, with 4.3 in reads. Over NBD it was 13.0 and 4.8. So vhost-user gains little here, where no QEMU stands before NBD.

### The dead machine

- **Eight disks had their peer there,** and had a new one within 2 s. Only one of those desktops was still booting, and it stalled for 0.27 s. No other desktop stalled for over 0.8 s then. So this is a small sample.
- **It owned eight disks that had been written to.** Other hosts took them over after 3 s, and had closed them after 7. Six of their desktops had finished booting ten seconds earlier.
- **Those disks are right on the array,** by the copies of their ledgers. So are the 333 disks of ten other machines. The rest were not checked.

### The full link

| Seconds | The array received, MB/s | Logged, MB/s | Unlogged at the end, GB | Oldest write, s: the median host; the worst | Detours begun |
|---|--:|--:|--:|--:|--:|
| 160 to 220, before the cap | 326 | 311 | 1.1 | 4; 6 | 0 |
| 220 to 280, capped | 249 | 193 | 8.3 | 21; 49 | 42 |
| 280 to 340, capped | 250 | **174** | 15.4 | 44; 97 | 87 |
| 340 to 400 | 342 | 282 | 16.0 | 46; 133 | 44 |
| 400 to 460, the last power-ons | 330 | 281 | 14.6 | 32; 185 | 40 |
| 460 to 520 | 299 | 261 | 2.1 | 0; 200 | 1 |

The oldest write reached **217 s.** All was logged at 532 s, which is 5 s after the last desktop was ready, and the site drained.

- **The link stayed full after the cap.** The array's machine gave at most about 390 MB/s, and lost up to 1.5 cores. Its round trip stayed at 150 to 440 ms. So there was little room to catch up, and the run doesn't show how a roomy array would do.
- **A full link is used badly.** In the cap's second minute, 70% of what the array received counted as logged, against 95% before. 93 of the 118 hosts began 214 detours, and 123 connections to the array timed out.
  We suppose that the rest is writes sent twice, by hedges and after time-outs, but have not traced it.
- **Some hosts starved while others caught up.** From 340 to 480 s the worst one logged almost nothing, and held up to 585 MB. Its pacer allowed it no ops in seven of eight samples. The next two were much the same.
  All three had lost a connection to the array, and taken detours. [A later page](one-floor-for-all-hosts.md) has the cause.
- **Guests hardly noticed once they ran.** Of the 1,010 desktops that powered on from 218 s, 40 stalled for over 3 s, and 38 of those while attaching and opening. The longest took 10.4 s.
- **No disks went round.** There were 5,349 takeovers, or 2.7 a disk, against 2.6 with no fault. No membership expired.

Two things spoil this run a little. The ledgers' copies share the array's machine and its link, and took 0.2 cores there. And that machine's disk was nearly full of the earlier runs: 3.5 GB were free at 460 s, and 0.7 at the end.
5213ff86, which [shortens the pacer's gaps after a slow array](a-floor-that-backs-off.md#after-a-slow-array), came after these runs. [Later runs](the-whole-storm-at-0.4.0.md) repeat these faults with a new floor.

## What went wrong in measuring

- `fleet up` in a used folder first deletes the last array's files. That took longer than the two minutes that hosts wait. Give each run a new folder.
- A first check of the dead machine's disks failed, because I had cut the restoring of the ledgers short, and theirs were still blank. Restored from that machine's own two copies, all passed.
