# A small write holds up all later ones while the array is down

**Found** by a model, as tester connectors, and again as tester ledger. One write of 512 bytes to an uncached block stopped that guest's later writes, although the buffers were empty.

**Cause.** A partial write needs its block's old content, and a connection's writes are numbered in order (A4).

**Open.** The script partial-write-holds-up-later-writes shows it.

Letting a write pass if it shares no block with an earlier one made the script succeed, and was taken out again. It gives up A4: a disk's states are then no longer beginnings of what a connection has sent.
The simulator judges every folder by that order, and failed 11 of 50 trials. NBD allows the passing, but the checks must first be as strict without that order.
The other way is a log that can hold a part of a block, which changes the messages and the rescue's format.
