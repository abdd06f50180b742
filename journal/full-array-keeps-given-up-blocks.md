# A reopen on a full array leaves a held drain's pair in force (open)

**How it showed.** A drain is held up before a slot of the map's copy. The volume goes back, and the array fills after the reopen has made its redo log. The reopen succeeds, and says nothing of the copy. The drain writes its slot and is killed.
The new redo log's notes go bad before the next drain, and `--volume-only` gives zeros that the disk never had. The fix's author foresaw it, and a tester of that fix wrote the script.

**Promise.** P6, R24.

**Cause.** `unlist_leftovers` finds no room for the pair that would hide the late write, and drops the error.

**A fix to try.** Put the identity of the redo log in each slot, so that one from before a reopen can be told. Or keep the disk's `has_leftovers` and fail until the pair is made, which keeps drains failing while the array is full.

**Test.** `known_issues/full-array-keeps-given-up-blocks`.
