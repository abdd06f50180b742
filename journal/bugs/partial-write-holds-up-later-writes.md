# A small write holds up all later ones while the array is down

**Found** by a model, as tester connectors, and again as tester ledger. One write of 512 bytes to an uncached block stopped that guest's later writes, although the buffers were empty.

**Cause.** A partial write needs its block's old content, and a connection's writes are numbered in order (A4).

**Open,** and untried. Writes that don't overlap it could pass. The script of this name shows it.
