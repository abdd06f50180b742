# Four seeds that failed at f928403

**21841324** failed for a fault of the simulator. It let a flush miss the writes of a host that had been fenced and had become a stray again. A fence now ends that, as it does on a LUN and
[on NFS](nfs-takeover-flush-is-empty.md). Until its fence, another host's flush still misses a stray's writes.

**89671005, 95920426 and 95983505** have a host of 64 KiB, and its takeover waited for good. Logs may fill 92% of memory and slices 95%, and on that host the difference was less than one block.
A slice now always has room for one. No daemon accepts so little memory, so nothing changes for real hosts.

**Test.** `seeds_that_once_failed_keep_the_promises`. Other changes have reshuffled these seeds: 89671005 and 95983505 still failed just before the fix, and the other two didn't.

**Cost.** None.
