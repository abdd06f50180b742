# The storm on separate machines, at 0.4.0

## The questions

Written before the runs. [The last ones](the-whole-storm-against-0.3.0.md) left these open.

1. After two minutes in which the array's link was too narrow, some hosts logged almost nothing for minutes more. Does logging recover with the new floor? The storm and the faults are the same as then.
2. With the lab's own images, whose boots don't all fit on a host, what do the slowest 1% wait on a second morning, in turn with 0.3.0? The target is a ratio of 0.5.
3. And after a cold start? The target is 0.8.

One machine has neither the memory of 120 hosts nor a link that they all fill. The smallest cluster that has both is sixty machines of 6 cores, one of 8 for the array, and three of 1 for etcd.
To afford five runs, each is only a part of the storm, at the whole storm's rate.

## The answers

1. **Logging recovers, at the link's pace, and no host starves.** The oldest write still reached 158 s.
2. **The target is missed.** The slowest 1% wait 222 s, against at least 271 s, which is 0.64 to 0.82. The median's ratio is 0.69.
3. **Not measured.** The first question took two runs, and the time left was too short for a pair.

**Each is one run, on virtual machines that lost about a core of six to their neighbours.** The lab of dc5e0330 played all, with `--generators 2` and each build's `--programs`. No read was wrong, and no request failed on a machine that lived.
5b33b4fd has [the new floor](one-floor-for-all-hosts.md). It is from before ca2c1c5a, which keeps floods in the pool.

## A narrow link

This is **half the storm:** `storm --start second-morning --alike --vary --earlier-desktops 60 --seed 704 --through vhost-user --desktops 2000 --spread 450s`.
One machine with two hosts was destroyed at 125 s. From 224 to 344 s the array's link was capped at 250 MB/s. [The whole table](trials/second-morning-with-faults-at-5b33b4fd.md) is of 5b33b4fd.

By chance the array's machine also lost 3 to 4 of its 8 cores from 60 to 200 s. So the link was too narrow for nearly five minutes, and not for two.

| Seconds | The array received, MB/s | Logged, MB/s | Unlogged at the end, GB | Oldest write then, s: the median host; the worst |
|---|--:|--:|--:|--:|
| 40 to 60 | 256 | 234 | 1.0 | 4; 6 |
| 60 to 200, its machine is slow | 217 | 183 | 16.7 | 57; 101 |
| 200 to 240 | 317 | 318 | 15.5 | 56; 120 |
| 240 to 340, capped | 230 | 210 | 25.7 | 89; 145 |
| 340 to 460, desktops still power on | 393 | 371 | 14.2 | 62; 132 |
| 460 to 500 | 418 | 407 | 1.8 | 0; 88 |

The three runs had other machines for the array, and 7acca02a for the hosts too. The second had an early form of the new floor.

| | [7acca02a](the-whole-storm-against-0.3.0.md#the-full-link) | The early form | 5b33b4fd |
|---|--:|--:|--:|
| The link was too narrow, s | 218 to 338 | 40 to 460 | 60 to 200, and 224 to 344 |
| Unlogged at most, GB | 16 | 44 | 26 |
| The oldest unlogged write, s | 217 | 291 | **158** |
| At about 460 s: the median host's; the worst's | 32; 185 | 163; 230 | 62; 132 |
| Logged from 340 to 460 s, of what the array received | 84% | 87% | 94% |
| The same in the cap's second minute | 70% | 80% | 95% |
| Detours; connections to the array that ended | 214; 123 | 850; 1,134 | 34; 21 |
| Desktops that stalled for over 3 s; the longest stall, s | 40; 10.4 | 149; 18.6 | 2; **3.2** |
| From the last desktop until all was logged, s | 5 | 73 | 4 |
| The wait of the median desktop; of the slowest 1%, s | 14.8; 66.2 | 23.6; 86.3 | 21.9; 98 |
| Cores stolen from the hosts' machines, of 6 | 0.41 | 0.90 | 0.83 |
| Disks checked on the array, all right | 341 | 216 | 275 |

- **No host starves.** From 340 to 460 s the host that logged least wrote 191 MB, and the median one 371. With 7acca02a the worst logged almost nothing for 140 s.
- **The backlog falls while the storm goes on,** by 11.5 GB in two minutes. The link then carried about all that it could: a bare stream to that machine got 430 to 500 MB/s.
- **The oldest write doesn't fall with it.** The worst host stayed near 130 s until the power-ons had ended, while the median went from 89 to 62. So a host that is further behind gets no larger share.
- **A full link is still used badly at times.** While the array's machine was slowest, a fifth of what it received didn't count as logged. Before any trouble that is under a tenth.
- **The target of no stall over 3 s is missed by 0.2 s.** Both desktops were attaching. One had opened its disk before the machine died. The other powered on 2 s before that, and may have waited for it.
- **The waits follow the stolen cores,** and don't rank the builds. All of 5b33b4fd's 20 slowest were on two machines that had lost three cores or more. Those whose machine lost under 0.25 waited 15.5 s in the median, and 27 s at the slowest 1%.
- **The dead machine's disks** were checked only in the early form's run, which alone had `--ledger-port`. All nine that had been written to were right. With 5b33b4fd the site drained, but nobody compared those disks.

### The first try couldn't answer

Its array's machine took only about 250 MB/s with no cap, where the storm writes 350. The one thread of its tunnel was full. So all hosts fell behind together, and caught up only after the storm.
We then timed a bare stream to three new machines, which took about 320, 310 and 470 MB/s, and chose the quickest. We also left out the ledgers' copies, which share that link and took half a core there.
So three things differ between those two runs, and we can't say which one ended most of the detours.

## The lab's own images

This is **a third of the storm:** `storm --start second-morning --vary --earlier-desktops 60 --seed 704 --desktops 1333 --spread 300s`, over NBD. 0.3.0 ran first, and 5b33b4fd on the same machines 15 minutes later.
The hosts rested for about 65 s between the mornings. The whole tables are of [0.3.0](trials/own-images-at-413b4366.md) and of [5b33b4fd](trials/own-images-at-5b33b4fd.md).

| | 0.3.0 | 5b33b4fd | Ratio |
|---|--:|--:|--:|
| **The storage wait of the slowest 1%, s** | **at least 271** | **222** | **0.64 to 0.82** |
| The 41st longest, which would be the whole storm's slowest 1% | 170 | 181 | 1.06 |
| That of the median desktop | 52.4 | 36.4 | 0.69 |
| Where a desktop's machine lost under 0.25 cores: the count | 254 | 176 | |
| Their median; their slowest 1% | 35.4; 70.7 | 24.4; 51.1 | 0.69; 0.72 |
| Where it lost 0.25 to 1 | 44.3; 101 | 31.0; 60.3 | 0.70; 0.60 |
| Where it lost more | 75.1; 329 | 51.2; 267 | 0.68; 0.81 |
| The longest stall, s | 6.9 | **7.4** | |
| Sent between hosts for the pool, of what was read | 68% | 43% | |
| Homes passed by; peers replaced | 2,467; not counted | **412**; 38 | |
| The oldest unlogged write, s | 412, and growing | **10.4** | |
| The daemons' CPU for a request, µs | 183 | 190 | 1.04 |
| Disks checked on the array, all right | 0 | 186 | |
| Cores stolen: from the hosts' machines; from the array's | 0.93; 1.91 | 1.05; 0.50 | |
| A bare round trip, median, ms: before the storm; in it | 10.5; 8.5 | 6.1; 5.8 | |

- **0.3.0's run was stopped at 508 s,** with 11 desktops of one machine still booting. They count with their waits so far. Had they all gone on for long, its slowest 1% would be 348 s.
- **The slowest 1% are 14 desktops on one or two starved machines,** and other ones in each run. So the like cells say more: each gives 0.6 to 0.8, and none reaches 0.5.
- **Blocks still move,** 1,240 GB of them, since the six boots don't fit on a host. The round trip is then twice as long as with alike images, and every write waits for one.
  It was as long before the start, so we suppose that the hosts were still fetching after their short night.
- **The two oldest writes aren't a fair pair.** The array's machine lost 4 cores from 240 s of 0.3.0's run, and was quiet in the other. But 0.3.0's had reached 163 s before that.
- **Three more targets are missed:** an oldest write of 10 s narrowly, 50 changes of homes, and no stall over 3 s. All seven desktops that stalled longer were on machines that had lost over a core.

## A cold start

The nearest thing that we have is the earlier storm of those two runs: 60 desktops within 14 s, on new hosts that had only begun to prewarm, with no more desktops after them.
The median waited 191 s with 0.3.0 and 154 s with 5b33b4fd, and the slowest 229 and 208 s. That is 0.81 and 0.91, so it gives no reason to think that the target of 0.8 is met.

## What went wrong in measuring

- One `fleet play` reached the machines after its `--start-at`. The array's machine refused, and the others' generators aborted when they couldn't send their ledgers. One disk had been attached. We reset it, and began again a minute later.
- We chose the array's machine by ten seconds of a bare stream, and it then lost half of its cores for minutes in two of three runs. Neighbours come in bouts.
