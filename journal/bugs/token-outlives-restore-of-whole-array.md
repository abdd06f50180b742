# A token outlived the restore of the whole array

- **Found by** a model that tested the site.
- **How it showed.** A disk that was closed in the array's snapshot kept its token, and a VM that was saved later was resumed on the older content.
- **Cause.** Only a reopen ended tokens, and such a disk needs none.
- **Fix.** `recover --allow-older` ends the attachments, the save and the version of each disk whose folder is whole. See [the decision](../a-disks-version.md).
- **Test.** `crates/lab/tests/regressions/going_back/token-outlives-restore-of-whole-array`.
- **Cost.** A rename for each disk. Saved VMs and pinned names end also when a new machine recovers a stopped site's latest array, since it can't tell.
