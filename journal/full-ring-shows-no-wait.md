# After a move, a full ring showed as "no writes are waiting"

**How it shows.** A disk's former owner is not fenced, its ring has filled, and its guest's writes hang. `status` rightly says that they are held up, as critical. The VM is then started on another host, where they hang too.
Now `status` only warns, says of the fence that "no writes are waiting", and advises to "check the array", which is idle (P52). By the code, `blockpool_unfenced_seconds_left` is infinite then, so `BlockpoolFenceOverdue` ends.

**Found by** a tester of the core.

**Cause.** `Owner::ring_lasts` divides the room that is left by the ring's growth in this ownership. For an owner that began with a full ring that is 0 / 0, which gives None: "not being written".

**Fix.** A ring that is full enough to slow its writer has no time left, whoever has filled it.

**Test.** `known_issues/full-ring-shows-no-wait`. It takes about 70 s, since a writer is slowed as the ring fills.

**Cost.** None.
