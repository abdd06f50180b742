# A reopen takes a read-only mount for a full array, and leaves a held drain's pair in force

**How it showed.** A drain is held up before a slot of the map's copy. The volume and the redo log go back, and are reopened from a machine whose mount is read-only. The reopen succeeds, says nothing of the copy, and ends the search.
The drain writes its slot and is killed. The redo log's notes go bad before the next drain, and `--volume-only` gives zeros that the disk never had. With a mount that can be written it gives the image's blocks.
Found by a tester of [the fix that should fail such a reopen](unclaimed-copy-lists-given-up-blocks.md).

**Promise.** P6, R24.

**Cause.** `unlist_leftovers` passes over `Error::Refused` for [a full array's sake](full-array-keeps-given-up-blocks.md). `failure` in `array/src/files/mod.rs` gives that for `EROFS` too.

**Fix.** `EROFS` is an error of its own, `ReadOnly`, which that place doesn't pass over. Everywhere else it counts as before.

**Cost.** A reopen of a linked clone from a read-only mount exits with 1, and says to run a drain. The disk is served. That drain needs a mount that can be written.

**Test.** `known_issues/read-only-reopen-keeps-given-up-blocks`.
