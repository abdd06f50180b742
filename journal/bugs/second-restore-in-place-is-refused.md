# A second restore in place was refused

**Found by** a model, as the tester `tools`.

**How it showed.** The manual's steps worked once for each disk.

**Cause.** They delete their trial disk, whose name is then kept from new disks.

**Fix.** The trial has `--reuse-name`. Nothing reads it.

**Test.** The script [second-restore-in-place-is-refused](../../crates/lab/tests/regressions/lone_bugs/second-restore-in-place-is-refused).

**Cost.** None.
