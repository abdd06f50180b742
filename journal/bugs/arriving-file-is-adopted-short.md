# A file that was still arriving was adopted short

**Found by** a model, as the tester `operator`.

**How it showed.** `disk adopt --layered` made a disk of the first half of a growing file.

**Cause.** The size was taken once.

**Fix.** The copy fails if the file's length or time of last write changes, [as an import does](arriving-file-is-imported-short.md).

**Test.** The script [arriving-file-is-adopted-short](../../crates/lab/tests/regressions/lone_bugs/arriving-file-is-adopted-short).

**Cost.** Two `statx` calls.
