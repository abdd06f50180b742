# late-sweep-deletes-file-of-old-folder

Found by a model that tested faults of the array.

**How it showed.** A sweep's rename stuck on one path and its delete on another. Both landed after an earlier copy of the folder was put back, and deleted a segment of it.

**Cause.** A sweep deletes a name that no earlier copy has. But it went on at the first answer to its rename, whose stuck twin could make that name again.

**Fix.** The host remembers a rename until every path has returned, and sends no delete for its new name meanwhile. The owner sweeps again afterwards (`state/late_renames.rs`).

**Test.** `crates/lab/tests/regressions/late_writes/late-sweep-deletes-file-of-old-folder`, and `lost_path::a_sweep_deletes_no_name_that_a_stuck_rename_could_make_again` in `crates/disk/tests/hosts`.

**Cost.** The few files whose renames are stuck keep their room until then, or until a sweep on another host. That host knows nothing of the stuck rename, and a helper that falls silent counts as having returned.
