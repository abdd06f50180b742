# A drain of a disk with no VM succeeded and left it dirty

**How it shows.** Of two hosts, the peer dies while a write is numbered and not committed. The VM is stopped. `drain` succeeds, and the disk stays `dirty` for as long as there is no peer (P36). Nothing acknowledged is lost, and the
guide's check before a shutdown shows it. But once the hosts are switched off, the disk needs `disk reopen --accept-data-loss`. By reading, if a peer comes instead, the stopped VM's write commits and changes the volume after that drain.

**Found by** the tester who ran the check of the promises.

**Cause.** `Drain::result` (`disk/drain.rs`) waited for a clean record only if the owner had no uncommitted write.

**Fix.** The drain of a disk with no client always waits for a clean record. If a write waits for a peer that is silent or full, and no other can be had, the owner logs what it has committed and takes the disk over
from itself (`Replication::mend_segments`), as a leaving host does. The write is then an inherited one, and is destaged before the drain returns.

**Cost.** One takeover. Beside an unfenced former owner such a drain now waits for the fence, like that of any other disk with no client.

**Tests.** `regressions/operating/drained-disk-stays-dirty`, and `a_drain_makes_a_disk_clean_…` in `corners/shutdown.rs`.
