# An upgrade forgot a disk without a manifest

**Found by** a model, as the tester `tools`.

**How it showed.** With etcd lost too, the upgrade and the recovery succeeded, and named neither the disk nor its files.

**Cause.** Only manifests were listed.

**Fix.** Each redo log in the folder must belong to a disk that is being upgraded.

**Test.** `upgrading::refusals::a_disk_that_has_lost_its_manifest_is_not_left_behind`, and the script [upgrade-forgets-disk-without-manifest](../../crates/lab/tests/regressions/proofs/upgrade-forgets-disk-without-manifest), which needs the programs of 0.2.0.

**Cost.** None.
