# A slow copy of 0.2.0's array was restored as a mix

**Found by** a model, as the tester `operator`.

**How it showed.** An export had a later write, and lacked an earlier one.

**Cause.** The volume was copied after its redo log, whose samples show only a volume that is older.

**Fix.** A volume that began empty must have no data where the redo log lists none. That version kept no fingerprints, so a later copy in which blocks were only overwritten still can't be told.

**Test.** `upgrading::refusals::a_backup_whose_volume_is_newer_than_its_redo_log_is_not_exported`, and the script [slow-copy-of-old-version-restores-mix](../../crates/lab/tests/regressions/lone_bugs/slow-copy-of-old-version-restores-mix).

**Cost.** A volume with leftovers from a power cut needs `--trust-files`.
