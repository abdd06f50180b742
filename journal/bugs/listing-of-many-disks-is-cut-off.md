# listing-of-many-disks-is-cut-off

**Found by** a model, as the tester `guests`. `nbdinfo --list` was hung up on near 3,000 disks.

**Cause.** A listing is one handshake, which had 60 s. Each closed disk costs several round trips to the array.

**Fix.** The time that the host takes to find an export doesn't count. Names that don't exist earn no time.

**Test.** The script listing-of-many-disks-is-cut-off, outside CI, and a unit test in acceptor.rs.

**Cost.** A caller that keeps asking for exports keeps its place, until all 512 are taken.
