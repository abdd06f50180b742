# A LUN that was held back returned with its old size

**Found by** a model, as the tester `operator`.

**How it showed.** After `recover --folder-is-current`, a grown disk was listed with its first size, and a backup was short.

**Cause.** Its manifest's record went into etcd as it was, and a manifest doesn't follow growth.

**Fix.** The record follows the folder, as in a first recovery.

**Test.** The script [held-back-lun-returns-with-old-size](../../crates/lab/tests/regressions/lone_bugs/held-back-lun-returns-with-old-size).

**Cost.** The folder is read.
