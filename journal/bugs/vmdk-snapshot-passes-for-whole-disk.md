# A VMDK's snapshot passed for a whole disk

**Found by** a model, as the tester `reports`.

**How it showed.** All data from before a VirtualBox snapshot became zeros.

**Cause.** qemu-img reports a parent only if the descriptor has its file name. VirtualBox gives only a UUID.

**Fix.** blockpool reads the descriptor, and refuses a parent's UUID or CID.

**Test.** The script [vmdk-snapshot-passes-for-whole-disk](../../crates/lab/tests/regressions/proofs/vmdk-snapshot-passes-for-whole-disk).

**Cost.** None.
