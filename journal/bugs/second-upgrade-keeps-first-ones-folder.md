# A second upgrade kept the first one's folders

**Found by** a model, as the tester `tools`.

**How it showed.** A site went back to 0.2.0 by restoring over its array, worked on, and upgraded again. All that work was dropped.

**Cause.** Any folder with a disk's identity was taken for an interrupted run's.

**Fix.** A run makes folders only once the marker and etcd both say that it has begun. Otherwise a folder beside a disk's old files is refused.

**Test.** `upgrading::refusals::the_folders_of_an_upgrade_that_was_undone_are_not_taken_for_the_disks`, and the script [second-upgrade-keeps-first-ones-folder](../../crates/lab/tests/regressions/proofs/second-upgrade-keeps-first-ones-folder), which needs the programs of 0.2.0.

**Cost.** None.
