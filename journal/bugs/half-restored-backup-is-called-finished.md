# A half-restored backup was called finished

**Found by** a model, as the tester `tools`.

**How it showed.** The manual's restore was cut off. A second run said that it had finished, and the half-filled disk passed every check.

**Cause.** The steps published an empty disk, and then filled it.

**Fix.** They make a raw file under another name, rename it, and adopt it. Each step can be repeated.

**Test.** The script [half-restored-backup-is-called-finished](../../crates/lab/tests/regressions/proofs/half-restored-backup-is-called-finished). It now cuts the copy itself off, and demands that the second run finishes.

**Cost.** The data is copied twice, and needs twice its room until the raw file is deleted.
