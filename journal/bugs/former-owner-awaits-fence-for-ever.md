# A former owner reported a wait for a fence for ever

**Found by** the simulator, with seed 259.

**How it showed.** A host had begun to fence a disk's session when another host took the disk and closed it. The first went on reporting that the disk waited for that fence.

**Cause.** The trouble lasted for as long as the head named the session, although nothing on that host tried again.

**Fix.** It lasts only for the epoch in which the fence was tried.

**Cost.** None is known.

**Test.** `no_seed_breaks_a_rule`.
