# A miss that goes straight to the array

With [the index](index.md), a cold storm took 328 s where `5d7203d` took 171 ([real machines](real-machines.md)). A miss waited for the index's upper
levels, for its piece, and for a lookup. A lookup that fails waits for the slowest of dozens of hosts, and on a cold pool most fail.

Now only loads along a boot trace read the index. The price is a weaker R13: a block is checked only if its piece is at hand.
