# Cached reads without the array

P45 says that cached reads and writes go on while the array is down. In one play of `truthful_lists` (seed 3001, on the mount, N = 2) a plain disk's guest stood still for the whole hang.
The guess was that logged blocks, or pages of the map, were not cached.

## What the record shows

The guess was wrong for that play. Every read of that guest was answered. What waited were four writes, and the first of them, of 1.2 MiB, was sent 56 ms before the command that hung the array returned.
Another of that size had come 0.4 s earlier. `status` then gave 2.2 MiB dirty and "buffers full", as it did for the layered disk, which stopped nine seconds later at 2.4 MiB.

With 16 MiB and two peers, that is all the room that a host's own logs have. The promise holds only until the buffers are full, so the episode asked for more than is promised, and passed by luck otherwise.

| Option | |
|---|---|
| Excuse a guest whose disk reports full buffers | No. The product would vouch for itself |
| Give the hosts 256 MiB, as `array_down` does | Chosen. The episode now also demands progress at the end of the hang, after 11 s, which it didn't before |

## What the guess found anyway

A cached block is found by its fingerprint, which is in a page of the map. Write-back, cleaning and large merges wrote new layers and cached none of their pages. After any of them, a block that had just been read needed the array again.
`array_down` missed that, since it reads each disk right before the fault.

Caching every new page would let one large job push out the pages of all other disks. So a new page is cached if the entries that it replaces were in memory.
A block that is first read between a job's writing of its page and the job's commit still needs one more read of the map.

## Adopted blocks

These have no fingerprints until the background job reaches them, so nothing could find them in the cache. The owner now remembers the fingerprint of each that a guest has read (`disk/src/state/adopted.rs`).
It uses an entry only while the map says that the block was never written, so no write has to remove one. The table has at most as many entries as the cache has blocks, which is 2.3% of the memory.
