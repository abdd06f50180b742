# forgotten-pair-serves-reopened-disk

Found by a model, as tester flakes.

**How it showed.** An owner and its peer are cut off together and forgotten. After the disk is reopened elsewhere, they still serve old content and acknowledge writes.

**Cause.** The roll call left forgotten hosts out, and a reopen seals no holder.

**Fix.** A forgotten holder is called through the array. If it answers there, or the call can't be made, it counts as only silent. A pair that reaches neither the others nor the array [can't be forgotten without a fence](forgotten-pair-without-array-serves-on.md).

**Test.** [The script](../../crates/lab/tests/regressions/in_use/forgotten-pair-serves-reopened-disk).

**Cost.** 12 s, once for each command, unless the host is reported off.
