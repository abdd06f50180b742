# A reopen still succeeds with a write of the map's copy unflushed

**How it showed.** A drained linked clone is reopened after a power cut, while the operator's mount times out on writes to its volume. The reopen warns and succeeds, and its write lands afterwards.
Nothing is lost or wrong: the write is a label, and the next drain searches again. Found by a tester of [the fix that fails such a reopen](unclaimed-copy-lists-given-up-blocks.md).

**Promise.** That fix's own, which `interrupted_commands` checks: a command that succeeds leaves no block unflushed.

**Cause.** The copy's first write is the label of `make_room_for_map_pair`, with a flush of its own. `copy_block_map` gives only the slots' errors the context `UnfinishedCopy`. So a fault that begins before the copy never fails the reopen.

**Fix.** That error has the same context. `Refused` is still found through it.

**Cost.** Such a reopen exits with 1, though the disk is served.

**Test.** `known_issues/reopen-leaves-label-unflushed`.
