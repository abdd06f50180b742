# old-array-frees-pruned-names

**Found** by a model, as tester flakes. After 1,000 deletes only the array remembers the deleted names. If it then goes back, those names go to new disks with no warning.

**Cause.** Pruning removed each name from etcd that the array also had.

**Fix.** It first adds a hash of each name to one of 256 keys, and a name that the array doesn't know is looked up there.

**Test.** The script of this name.

**Cost.** About 11 bytes in etcd for each pruned name, for good, and one more read for each new name. With a million pruned names, one new name in a million needs `--reuse-name`.
