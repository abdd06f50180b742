# A rotten image blocked every restore

**Found by** a model, as the tester `operator`.

**How it showed.** One bad bit in the cluster's image kept its clones from being restored, even from a sound backup.

**Cause.** The restore gave up at the image's check.

**Fix.** With `--skip-bad-blocks` or `--image` it goes on as if the image were gone. Otherwise it names those.

**Test.** The script [rotten-image-blocks-every-restore](../../crates/lab/tests/regressions/lone_bugs/rotten-image-blocks-every-restore).

**Cost.** None.
