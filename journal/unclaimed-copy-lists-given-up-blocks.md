# A map that is copied without a claim can land after a reopen

**How it showed.** A drain of a linked clone finds etcd full, and is held up before it writes the map without a claim. etcd gets room, and the volume goes back and is reopened. The drain writes its slot and is killed.
The new redo log's notes go bad before the next drain, and `--volume-only` gives zeros that the disk never had. If etcd is never full, it gives the image's blocks. Found by a tester of [the fix that caused it](full-etcd-skips-map-copy.md).

**Promise.** P6, R24.

**Cause.** `unlist_leftovers` hides late writes by `copy_block_map`, which takes a new pair only if the last is still claimed. `copy_block_map_unclaimed` claims nothing, so the reopen uses the same pair, and the late slot counts.
Any other failure before a claim should do as well as a full etcd.

**Fix.** A reopen always takes a new pair, unless [the array is full](full-array-keeps-given-up-blocks.md) or the file has none yet.

Its first form passed over every failure of that copy. `interrupted_commands` showed that, as a reopen that succeeded and left a block unflushed. The second form ended the search, but a reopen only warns of a search that fails,
so the same series still failed. Now a reopen fails if a write of the copy does, unless the new pair lacks room, and says to run `drain`. The disk is served all the same.
On a full array it fails only if the copy lists blocks that the disk has given up, and can't be replaced.

**Cost.** Each reopen of such a clone makes its file longer by a sparse pair.

**Test.** `known_issues/unclaimed-copy-lists-given-up-blocks`.
