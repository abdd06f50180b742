# slow-copy-outlasts-many-runs

**Found** by the model that fixed [slow-copy-outlasts-reset](slow-copy-outlasts-reset.md), of which it is the rest: more than 16 epochs write and end while one folder is being copied.

**Cause.** The only sign that an epoch has written is a file, and a copy that lacks it looks like a sound snapshot of an epoch that has not.

**Open.** Keeping every such file would let folders grow for ever. The whole fix turns the sign round: a file that is there only until the epoch's first record, so that a copy with neither is refused.
That needs a new format of heads, and one more create at each takeover, which must also work on a full array. It was not built.
