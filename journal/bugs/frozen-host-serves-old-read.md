# A frozen host served an old read

**Found by** a model, as the tester `plain`.

**How it showed.** A host whose clocks stood still while its disk moved answered a read with the old content.

**Cause.** Its lease seemed to last. No local clock shows such a pause.

**Fix.** Where the machine may be a VM, each read needs every peer to say, after the read came, that its log is unsealed. If one is silent for 250 ms, or there is none, the head is looked up instead. Bare metal keeps the lease, and so do the lab's measuring scenarios.

**Test.** The script [frozen-host-serves-old-read](../../crates/lab/tests/regressions/proofs/frozen-host-serves-old-read).

**Cost.** In a VM, a round trip for each read of a disk. Not measured.
