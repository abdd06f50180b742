# The morning's report

The main job's number, the storage wait of the slowest desktops, could be measured only by the lab's generator. A site had mean latencies, and totals that a restart erased.

## What a host can measure

The generator counts the time in which a desktop has any request open. So the sum of latencies, which hosts had, is the wrong figure: requests overlap.

| How to get the time with any request open | Verdict |
|---|---|
| From the answers alone, each charged from the later of its arrival and the last answer | Wrong. A read of 100 ms that hits pass at 10 and 20 ms counts as 80 ms |
| In the driver | It hears of hits late, in bulk, and without their times |
| In each connection | Counts twice for a client with several connections |
| Under a lock for each export | A guest could wait for the thread that takes a reading |
| **One atomic word for each export: how many connections are busy, and up to when that has been charged** | Chosen. Only a connection's first open request and its last reply touch it, and slow answers |

The watch stops once the reply has been written to the socket. That takes one more reading of the clock, but a hit's own work is about 2 µs, and the write is most of what the daemon does for it.

The attach is the daemon's time for that command, with its retries. Since an attach always goes to its token's host, that also tells a boot from a reconnection, a migration or a resume, with no stored state.
The price is that a boot is missed if the daemon restarts between the attach and the VM's first connection.

## The reason

To carry a cause in each reply would have changed every front end, shard and simulator. Instead the host says `Awaited { disk, cause, blocks }` on its slow paths, and the meter notes the time of each cause.
A slow answer takes the gravest cause that was noted while it was open. It gets the uncharged stretch only if it has been open for half of it, so a quick write doesn't take the blame for a slow read.

Reads from the host's own memory are not counted at all. They are what was read and not waited for, so no path of hits can be forgotten, as that of a disk's own blocks once was.
On the way it turned out that a disk's own blocks from other hosts counted twice in the host's totals, in the pool and in the disk. The second count has gone.
One read of 8 MiB of them still counted 13.6 to 14.6 MiB, and that showed real waste: a guest's read and the read-ahead each fetched the same blocks, so 12.6 MiB crossed the network. They shared their reads of the array, but not those of the pool. Now they share both.
The hosts' totals, which the report's line on reads uses, still count such a block twice if it is read ahead in time: when it comes, and as the guest's hit.

By hand, with fio on three hosts: a writer that outran the array had 98% throttling, a disk whose peer was paused had 77% takeover, and a cold reader 60% array.

## Where to keep it

| Place | Verdict |
|---|---|
| etcd | 120,000 boots and 31 million periods in 30 days at 120 hosts. It would also be lost in a recovery |
| The array | Would outlive a host, but needs a new kind of file on every back end, and is silent just when the figures matter |
| A file for each day on the host | A boot changes for five minutes, so it needs many lines, and old days need cleaning |
| **Two rings of fixed slots on the host** | Chosen: 32 MiB at most, a boot is rewritten in place, and each slot has a checksum. A host that is down leaves a gap, which the report names |

The array's peak is not the sum of the hosts' peaks, so each host gives its ops for each step, and all end their periods on the same tenth second. A period that the span's start cuts counts in proportion.
At first each report ended a period too. A `disk show` in a loop would then have pushed old days out, so the present period is now rewritten in place.

## Against the generator

`blockpool-lab run` prints `reported` beside `wait_s`. These are single runs on a machine of 32 cores at a load of 80 to 120, on four hosts. `storm-head` had `--sample 16 --desktops 32`.

| Storm | Build | p99: generator, report | Median: generator, report |
|---|---|---|---|
| `storm-small`, 64 desktops in 14 s | dev | 13.78, 12.25 s (−11%) | 8.72, 7.47 s (−14%) |
| The same | release | 15.98, 13.69 s (−14%) | 7.66, 6.05 s (−21%) |
| `storm-head`, cold, array of 4,000 ops/s | release | 12.12, 10.51 s (−13%) | 10.56, 8.92 s (−16%) |
| `storm-head`, cold | dev | 10.82, 9.18 s (−15%) | 9.39, 7.99 s (−15%) |
| The same | release | 12.02, 10.25 s (−15%) | 10.52, 8.87 s (−16%) |
| `storm-head --start warm --vary`, 512 MiB | dev | 7.45, 5.91 s (−21%) | 5.77, 4.37 s (−24%) |
| The same with 1 GiB, so nearly all hits | release | 2.24, 1.51 s (−33%) | 1.38, 0.85 s (−38%) |
| `storm-head --start warm`, 4 desktops on 2 hosts | release | 0.36, 0.25 s (−30%) | 0.33, 0.23 s (−32%) |

The aim was 15%. The p99 of cold storms just meets that, and the rest doesn't. In each of the first six rows the report's median lacks 1.2 to 1.6 s, whatever the wait, which is about 0.3 ms for each request.
That fits two waits for a core, the daemon's before it reads and the generator's before it takes the answer. It has not been measured on a quiet machine.

Neither is visible to the daemon: a Unix stream socket has no timestamps. The first could be estimated, from how late the driver's timers ring or from its `schedstat`. That was not built, since the figure would no longer be a measured lower bound.
So a daemon that stands still is blamed only for the requests that it had already read.

In the first run the report had 35,910 ops of the array, and the array counted 35,953.

## What it costs

`cargo bench -p blockpool-figures` times all that a tap does. The daemon's CPU is that of a release build from before this change, under fio, at best.

| 4 KiB request | Tap | Daemon's CPU | Share |
|---|---|---|---|
| A hit, 16 at a time | 20 ns | 3.0 µs | 0.7% |
| A lone hit | 60 ns | 2.4 µs | 2.5% |
| A lone mirrored write | 73 ns | 25 µs | 0.3% |

The tap replaces three atomic additions for each request, which is just what it does for each of 16 hits. So the new cost of a lone hit is about 40 ns, or 1.7%. A separate count of requests cost 5 ns more, so the histogram is that count.
`Awaited` costs a miss one more output and a look-up, which was not timed.

With 30 days of made-up figures on eight hosts, 40,814 boots in all, a report took 0.26 to 0.35 s, of which the command's own CPU was 0.04 s.
At 20,000 disks on three hosts, with an array of 200,000 ops/s and 0.1 ms, `report` took 0.07 s and `disk show` 0.2 to 0.3 s. `df` took 9 s, and showed its bar. No report has been timed on 120 hosts.

## The page

It has no script. Only the columns are SVG, stretched to the page's width, and the labels are HTML, so they stay legible on a phone. It was looked at in Chromium at 340 to 1,100 pixels, light and dark.
That showed columns of "10m 10s", dates that ran into each other, and a morning that was five columns of a day. So columns and ticks have round times, and the busiest hour has charts of its own.
