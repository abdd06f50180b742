# Reading a disk's own blocks from the array

## Problem

Images were read in 64 KiB windows from the start, but a disk's own blocks exactly as asked. After a host is killed its disks
lose their own maps (R11), and the bitmap marks whole 64 KiB regions. Four kills in `storm-small` raised the array's reads from
18,000 to 41,000 ops. A disk that is not a clone has nothing but own blocks.

## Options

Counted by replaying the traces against a cache that forgets nothing. A *wait* is a request that has to go to the array.
*Restart* is a clone's second boot after its host died, and *plain* a cold boot of a disk that is no clone.

| Windows, first 30 s | restart: waits | plain: waits | plain: ops | plain: MiB |
|---|---:|---:|---:|---:|
| exactly as asked | 5,330 | 75,356 | 91,402 | 2,247 |
| the same, with a bitmap exact to the block | 3,044 | | | |
| whole windows, only near blocks that are known | 2,429 | 37,869 | 56,234 | 2,730 |
| whole windows | 1,595 | 29,550 | 48,096 | 3,005 |
| whole windows, and an exact bitmap | 1,560 | | | |

On the Debian desktop, plain waits fall from 8,052 to 4,623 with whole windows, and to 5,469 with the careful rule.

Whole windows win, and make the bitmap's grain irrelevant, which had been my first idea. Their cost is scattered 4 KiB reads,
which would move sixteen times their bytes. So each disk has a credit, which a widened read spends and a hit earns back
(`96f4834`).

## What the cluster showed

`storm-kill` with 8 hosts, 160 desktops and two kills, on an overloaded machine, old and new in turn:

| | before | after |
|---|---|---|
| array read ops | 34,022; 35,879; 34,983 | 34,796; 33,580; 32,707 |
| restarted desktops' median wait, s | 3.3; 3.9; 2.4 | 2.1; 3.7; 5.7 |

That is no clear gain. Most of those reads are the images' blocks that died with a quarter of the pool, and read-ahead; and
much of what a restarted desktop wrote is still in the recovered log. I had blamed the wrong thing for the 41,000. The change
stays for the plain disk, where only the replay has measured it.
