# After `recover`, two bad bits erased drained writes from the volume

**How it showed.** A VM was stopped and its disk drained. The hosts and etcd were then lost, and one bit of the newest note and one of the last batch's data were bad. `recover` and `disk reopen --all` succeeded and told of no damage.
The disk lacked 64 KiB of drained writes, and the reopen erased them from the volume, where they had been whole. It was the same if the disk had rested for 20 s first. With the note sound nothing was lost. Found by a tester of the operator's tools,
from a suspicion of the reviews.

**Promise.** P34, P30 and P48, and R24: no damage to the ring can unlist a drained block.

**Cause.** A drain needed only one note, and no second followed while the disk rested. The older note didn't vouch for the batch, and etcd's mark was gone, so the batch passed for torn. Its blocks were then unlisted, and the search took them for leftovers.

**Fix.** A drain waits until [both notes cover it](batch-and-note-lost-silently.md), as a durable flush does. That page has the cost.

**Test.** `regressions/without_etcd/recover-loses-drained-writes`.
