# hung-folder-fills-smaller-peer

**Found by** a model, as the tester `core`. A disk with a hung folder filled its peer, which had half its owner's memory. Other hosts' disks on that peer then couldn't write.

**Cause.** A peer granted all its room to whoever asked, and a log's only other limit followed its owner's memory.

**Fix.** A log grows only to four times the room that its peer has left. One stuck log leaves a fifth of the room, and two leave a ninth. Each answer of the peer carries its room, since a writer can fill a small peer between two heartbeats.
A share for each owner would not have protected that owner's other disks.

**Test.** The script hung-folder-fills-smaller-peer.

**Cost.** A few bytes in each answer, and protocol 19. One disk can use only 80% of a peer's room. Among equal hosts that is still more than its owner allows it.
