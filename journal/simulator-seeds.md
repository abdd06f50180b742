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
| 15ace60d | 27,500 | 340007646, 340026324 | Both were the simulator's mistakes, see below |

**340007646** says that a folder was not the disk after some prefix of its writes. Writes were unanswered when another host took over, and the owner then repeated them.
It keeps only each block's last version, in the order of their addresses, and its pieces may fall into different batches. So the folder can have a later one of those writes and lack a part of an earlier one.

Another model has judged that against P33, which lets writes that were unanswered at the disk's moment be there or not. It holds:

- No guest has an answer to any of them until the last piece has committed, and no later write is numbered before that.
- A read sees a piece only once it has committed, and the folder gets the pieces in the same order. So each state of the folder is one that reads could see.
- A block gets only its last version, so it never steps back behind one that a read has shown.

S6 says so too. Only one cut for all of them would keep their order, and that has no bound on its size.
The checker now lets a write be passed if nothing had been seen of it when a head with an owner landed, and only by writes that were sent before that head. The promise would allow that for all writes that overlap in time, so the checker is still the stricter.

**340026324** waits for an attach at N = 0. A host had sent its takeover's rename through a helper, and crashed. The rename hung, and landed 7 ms after the faults had ended, so the disk rightly waited for a reopen.
The simulated operator makes one after a dead host's late rename, but looked only at the host that had carried it out. It now also looks at the host that has asked for it.
