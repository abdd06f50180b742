# waiting-writes-hold-up-reads

**Found** by a model, as tester clients. With too few hosts, a guest that had more than 4 MiB of writes waiting got no answer to any read either.

**Cause.** A connection's writes could hold only 4 MiB, however much of the host's budget was free. Reads behind the next write were never taken from the socket.

**Fix.** A connection whose writes have had no answer for a second may hold 16 MiB, which covers the 16 requests that QEMU keeps open at their usual size.
That comes out of the host's budget for writes, a 64th of its memory. Once that is used up, reads still wait behind writes, since a socket can't be read out of order.

**Test.** The script of this name.

**Cost.** Such a read waits for up to 2 s. Fewer hung disks can use the budget up, and other guests' large writes then go in pieces. Not measured.
