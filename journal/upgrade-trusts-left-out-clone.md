# A repeated upgrade trusted the bitmap of a clone that `recover` had left out

**How it showed.** `upgrade` fails for one clone. That is adopted by hand, written and drained. Its manifest and etcd are lost, so `recover` leaves it out. A repeated `upgrade` takes it without a word, and its drained writes
read as the image's content. Found by a tester of [the earlier fix](repeated-upgrade-trusts-old-bitmap.md).

**Promise.** P53 and P4.

**Cause.** That fix counted on an adoption to stop for the redo log that such a disk leaves. It does so only if that holds writes, and after a drain it holds none.

**Fix.** The bitmap is not used if the array has a redo log of that name.

**Cost.** One more listing for each disk. Such a clone shares no cached blocks with its image.

**Test.** `regressions/stored/upgrade-trusts-left-out-clone`.
