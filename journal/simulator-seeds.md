# Four seeds that failed at f928403

**21841324** failed for a fault of the simulator. It let a flush miss the writes of a host that had been fenced and had become a stray again. A fence now ends that, as it does on a LUN and
[on NFS](nfs-takeover-flush-is-empty.md). Until its fence, another host's flush still misses a stray's writes.

**89671005, 95920426 and 95983505** have a host of 64 KiB, and its takeover waited for good. Logs may fill 92% of memory and slices 95%, and on that host the difference was less than one block.
A slice now always has room for one. No daemon accepts so little memory, so nothing changes for real hosts.

**Test.** `seeds_that_once_failed_keep_the_promises`. Other changes have reshuffled these seeds: 89671005 and 95983505 still failed just before the fix, and the other two didn't.

**Cost.** None.

# Searches for 0.4.0

A change to the core reshuffles the seeds, so each number holds only at its commit.

| Commit | Trials | Failed | Cause |
|---|--:|---|---|
| 5ca3cfd3 | 20,000 | None | |
| d56781da | 6,281 | Five | A read of an image never ended while its home was asked again. Fixed in dcc8db8a |
| f75046b5 | 10,000 | 320001121 | The checker's mistake. A late copy of a rename landed after the array had gone back, and moved a token's writes in the order. The read had the newest write. Fixed |
| 1750a4b7 | 6,000 | 330000197, 330003196 | A sweep had failed, and was then put off with its trouble still showing. Fixed in 15ace60d, by a corner test. We did not play those seeds with the fix |
| 15ace60d | 27,500 | 340007646, 340026324 | Both are open, see below |

**340007646** says that a folder was not the disk after some prefix of its writes. Five writes were unanswered when another host took over, and the owner then repeated them.
It keeps only each block's last version, in pieces that may fall into different batches. So the folder can have a later one of those writes and lack an earlier one, which the checker forbids.
None of them had been answered, so we believe that no guest can rely on their order. That is from reading the trace, and neither the checker nor the code has been changed.

**340026324** waits for an attach at N = 0. The disk's only holder has crashed, so it rightly waits for a reopen. We have not found out why the simulated operator makes none.
