# lone-owner-serves-deleted-disk

Found by a model, as tester core. A cut-off host that owned a disk without a peer kept serving it after it was deleted and made anew.

The cause, the fix and the cost are those of [cut-off-pair-serves-deleted-disk](cut-off-pair-serves-deleted-disk.md): a delete no longer passes holders that are only silent.
[The script](../../crates/lab/tests/regressions/succession/lone-owner-serves-deleted-disk) is its test.
