# Nothing costs hosts times disks

In [the third whole storm](where-the-time-goes.md#the-drain-fills-etcd) a drain of 4,000 clean disks filled an etcd of one core for a minute, and 275 memberships expired.
A survey of 0.3.0 had found more that grew with the site. A restart of 120 hosts in turn drew 976 MB from etcd, and 96 waiting attaches 160 MB. One more clone among 20,000 read 14 MB, and 120 daemons that started at once were not ready in 120 s.

*Before* is the build without this page's changes. `check/size` gives the figures, from etcd's own counters. Each is one run, so trust the counts more than the times.

## Why the drain filled etcd

It sent all 4,000 commands at once, and each took 7 to 9 requests of one key each. A request costs etcd's three members about 0.4 ms together, and a lease's renewal waits among them.
A request that takes 0.8 s is sent again on a new connection, which adds to the load.

| Option | Verdict |
|---|---|
| Fewer disks at once | It bounds the queue, but not the work. Disks that wait for the array would also keep the others from beginning |
| Nested transactions, for any request | Not built. etcd judges all their conditions first, and sends even nested reads through its log |
| **Flat batches** of single reads, and of changes to single disks | Chosen. If a batch's condition fails, each of its changes is tried alone |
| **256 disks at once, 32 to a host** | Chosen too, since disks that are spread over all hosts leave each nothing to batch. After 3 s a drain no longer counts |
| **A change goes by the revision last seen** | Chosen. It saves the read before each new head |

These went in together, and were not measured apart. 120 hosts and 4,000 disks, with **all three of etcd's members on one core**:

| | Requests before | After | etcd's CPU before, s | After | Time before, s | After |
|---|--:|--:|--:|--:|--:|--:|
| `desktops create` | 32,594 | 2,004 | 16.8 | 4.3 | 17.3 | 5.0 |
| `drain`, with 240 disks open | 29,034 | 3,109 | 13.4 | 5.0 | 14.6 | 6.0 |
| `drain`, all closed | 24,670 | 2,489 | 9.1 | 2.6 | 10.2 | 3.6 |
| `desktops push` | 94,342 | 8,158 | 57.6 | 16.2 | 60.0 | 17.4 |

With a core for each member and all 4,000 disks open, a drain went from 36,448 requests and 14.8 s of CPU to 3,921 and 9.2 s. It took 8.0 s before and 8.8 s after, at twice the machine's load.

**We could not make memberships expire on one machine.** With three busy loops beside each member, the old drain made 8 renewals time out and the new one none. With seven, each in a session of its own, both builds' drains failed and all hosts' renewals timed out.
So the cause above is inferred from the counts and the storm's logs, and the cure has yet to meet those machines. A drain still keeps a small etcd busy, for a shorter time and with a short queue.

## What listed everything

| | Before | Now |
|---|---|---|
| Every command's start | Had etcd count all keys, and all names | Counts only in an etcd that has no identity or no cluster |
| A waiting command; a detach of a closed disk | All members. 4,000 detaches on 120 hosts drew 158 MB | One member: 18 MB |
| A daemon's start | All heads | Those of its own disks |
| The list of images | All names every 20 s, in each cell | Once, and then a watch |
| The sweeper | All heads, in each cell | The cell's share, by the first bits of the id |
| `status` | All names three times: 5.7 MB for 4,000 | Once: 2.8 MB with the heads |
| A clone | All names, up to twice | The names of the array's volumes, and the keys of clones: 2 MB among 20,000. That still grows with the disks |
| Commands on a set | All names and heads, four times | Those of the set |

An index of images in etcd would be quicker still, but the previous release's commands would not keep it. Long listings now come in pages of 2,000 keys.
Builds that share the sweeper's disks out differently leave some to nobody until all cells are upgraded, and the alert counts stranded attachments more than once meanwhile. No release has the old way beside the new, since 0.3.0 is stopped first.

**History.** Each busy disk adds about 100 bytes every 10 s, and an hour's retention keeps up to two hours. At 1,000 hosts that would be 2.5 GB, over the quota of 2 GiB. The retention is now 2 minutes.
A real etcd was given keys of those sizes by a script: 33,000 disks, 1,000 hosts' positions, and 220 new heads a second. Its file stopped growing at 205 MiB, after 8 minutes.

## A push

One reset took 22 requests to etcd and 29 ops of the array, nearly all in turn. It looked at the disk three times, and the guard now uses the first look's description, which saves one look and four reads.
With batches, 256 disks at once cost etcd less than 64 did. Three pushes to 4,000 desktops on 125 hosts took **8.8, 7.9 and 7.6 s,** where the target is 15. On a shared machine at a load of 82 one took 16 s.
The array's ops are hardly fewer, so for those seconds a push takes about 70% of an array of 20,000 a second.

## A set that was deleted while it grew

A growth makes 128 desktops at a time, and looked at the set only before the first and after the last. A delete in between removed the claims that it found, and the growth went on with the others.
A name is now claimed only in a transaction that finds the set unchanged, and the count is lowered only in one that finds no name added since it looked.

## The question for a machine of its own

On a shared machine at a load of 100, 140 daemons ran in two cells, and their start already cost 50 memberships. So it couldn't answer these:

1. With 1,000 daemons under faults, does each host have the memory, CPU, links, etcd requests and array ops that it has among 125?
2. With each of etcd's members on one core, does a drain of 4,000 disks on 120 hosts still cost any host its membership?
3. Does a push to 4,000 desktops take 15 s, and does each listing of 20,000 disks take 2 s?

It took one virtual machine of 32 cores and 64 GiB, for 41 minutes. The model ran on one of its cores meanwhile.

## 1,000 daemons

Each has 16 MiB, 20 disks and two light guests, on the stand-in array. One host in 32 is killed and its guests move, mostly to other cells. As many are paused for 7 s.

| Each host, while its guests work | 125 hosts | 1,000 hosts |
|---|--:|--:|
| Resident MiB (most) | 32 (35) | 32 (40) |
| Open files and sockets (most) | 897 (989) | 816 (1,069) |
| Hundredths of a core, idle; working; after the faults | 0.49; 0.87; 0.84 | 0.36; 1.03; 0.85 |
| Transactions a second, and bytes from etcd | 0.46; 1,024 | 0.48; 1,078 |
| Array ops a second, and after the faults | 1.0; 1.1 | 1.3; 1.1 |
| In all: memberships that expired, of hosts that were hit | 8 of 8 | 64 of 64 |
| The longest wait of a guest on another host | under 0.01 s | 2.0 s |

No byte was wrong. The 2 s were on a machine at a load of 53, and we did not trace them. The start, in waves of 16, took 113 s and cost at least 74 memberships. No command cost any.

| With 20,000 disks on those | s |
|---|--:|
| `desktops create`; `drain`; `desktops push`, which show progress | 29; 17.5; 55 |
| One clone; `desktops list` | 0.3; 0.4 |
| `image list`; `status`; `disk list`: **over 2 s, with no progress** | 2.3; 2.5 to 2.9; 3.4 |

Those three shake hands with every host on one thread, at about 2 ms each. `status` was 4.0 and 4.6 s just after the guests had worked, while it still asked all hosts at once.
They are no quicker since, but on a terminal they now show after a second that they are still asking.

Three costs were not flat at first:

- **Links were never closed.** Hosts kept those from before each split, and to every cell that a disk had moved to. A link to another cell is now closed after an idle minute or two.
- **Every host listed all daemons on the array every 2 s.** The stand-in read the whole folder for each page of that, and spent six cores on it, so the first run was given up.
  A host now lists them less often by the number of cells, unless one of its own cell is missing. The stand-in reads the folder once, and counts no ops for it.
- **Under the usual limit of 1,024 open files, `status` called 123 of 1,000 hosts silent.** A command now raises its limit.

Hosts that `join` has set up still list all hosts' traces twice a minute. The lab's hosts don't, so that is not measured.

## 10,000 hosts in the model

`blockpool-sim scale 120 1000 10000 --desktops 4`. With the usual 33 desktops a host, the largest would need about 60 GB. One host in 16 crashes.

| Per host: mean (most) | 120 | 1,000 | 10,000 |
|---|--:|--:|--:|
| Pool messages sent | 1,062 (1,503) | 1,017 (1,668) | 963 (1,524) |
| Log messages sent | 5,483 (8,495) | 5,046 (8,046) | 4,865 (7,874) |
| Hosts talked to | 119 (119) | 125 (142) | 78 (105) |
| Peak directory bytes | 5,039 (6,520) | 4,862 (7,440) | 7,123 (11,120) |
| etcd operations | 20 (29) | 21 (36) | 20 (38) |
| Array ops | 303 (638) | 298 (823) | 330 (1,037) |
| Mean storage wait of its desktops, ms | 80 (366) | 83 (879) | 100 (899) |

The cells of 10,000 have 78 hosts, so each host has a larger part of its cell's directory and reads.

**The first run's wait was 2,326 ms.** The model gave the array more ops for each host, but always 4 GB/s. Each cell reads the images for itself, so the model now gives each cell that much.
That limit is real: a cold site of 128 cells reads every boot 128 times.
