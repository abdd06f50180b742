# stop-on-full-array-hides-rescue

**Found** by a model, as a tester. A peer with an interim rescue is stopped while the array takes no new file. It ends after 10 s with no warning, and exports lack its writes. So that stop counts as a crash, against P43. It began with the fix of export-steps-back-after-late-rename.

**Cause.** `record_at_stop` gives its record up after 10 s, and exports take an interim rescue only with that record.

**Fix.** The time limit is gone. The host shows the trouble, and ends once the record is made or the disk has a later head.

**Cost.** It stays while the array takes no new file, like a host that has yet to write its rescue.

**Test.** The script of this name, which failed before.
