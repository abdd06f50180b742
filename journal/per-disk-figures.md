# Figures for each disk

Hosts counted requests only in all, and hit rates only since their start. So nobody could tell which desktop loaded a host, or whether the pool was working now.

| Where to count | Verdict |
|---|---|
| In each connection | A reconnection restarts the count, and a short backup is never seen |
| In a table by name, at each request | A lookup on the path of every read, and a lock once several threads serve clients |
| **In atomics that an export's connections share** | Chosen: three uncontended additions for each request. Their cost was not measured |

A histogram for each disk would be 66 series, or 264,000 for 4,000 desktops. Sums and counts are 11, or 44,000, and give the mean. The host's own histogram has the tail.
A host shows at most 128 disks. They are chosen by their requests in all and not lately, so that series don't come and go.

[The morning's report](morning-report.md) has since given each disk percentiles and sources, though not as metrics. At first there was no hit rate for each disk, since the pool doesn't count its sources by disk. A disk's mean latency shows its misses.

For recent hit rates a host notes three counters every 10 s, and keeps five minutes of them. A decaying average would need less, but its period can't be stated.
`top` takes two readings, and divides by the difference of each host's own uptime, so a slow answer doesn't distort a rate.

Checks had no progress display, since the store does their reading. The commands' storage now counts the bytes for the task that is checking. It shows bytes and speed, and no estimate, since only the whole map tells how much there is.
