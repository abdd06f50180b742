# One disk's overwrite drops a block that another guest has cached (open)

**How it showed.** In the check of the promises, seed 1102, a read of a cached block waited while the array was down (P45). Nothing was lost or wrong.

**Cause.** When a disk overwrites a block, `Directory::give_up` [drops the old content](eviction.md#overwritten-blocks) from its host's cache and from the keeper's, unless that copy has had two users.
The cache goes by content, so an image or another disk may have the same block, and its guest's next read needs the array.

**Test.** `known_issues/overwrite-drops-shared-block` is expected to fail.
