# Late deletes ruined a folder that had been put back

- **Found by** a model, as tester tools.
- **How it showed.** A host's deletes were held up, and landed in a copy that still needed those files. The whole disk was unreadable.
- **Cause.** The sweep confirmed the folder once, and then deleted by name.
- **Fix.** A sweep renames the files, confirms the folder again, and deletes the new names. If the folder has gone back, it or the next reopen undoes the renames. See [the decision](../repair-keeps-the-last-copy.md).
- **Test.** `crates/lab/tests/regressions/repairs/late-deletes-ruin-restored-folder`, and `deletes_that_land_after_…` in the store's tests. The simulator no longer excuses such a disk.
- **Cost.** One rename for each deleted file, and one read for each sweep.
