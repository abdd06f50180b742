# advised-repeat-lacks-its-options

**Found** by a model, as a tester. The command that `status` shows for an interrupted import fails if the file's name has a space, or if the import had `--reuse-name`.

That breaks P50.

**Cause.** A claim records paths without quoting them, and never records `--reuse-name`. By the code, a restore's claim has both faults too.

**Fix.** Claims quote the paths of imports and restores, and every claim records `--reuse-name`. A run with that option still counts as a repeat of one without.

**Cost.** None. At first [an earlier version's claim no longer matched](earlier-versions-import-cannot-be-repeated.md).

**Test.** The script of this name.
