# A reopen misses a held drain whose claim etcd no longer shows

**How it showed.** A drain is held up before a slot of the map's copy. Another drain takes a new pair and gives it back, or etcd is lost and recovered. The volume goes back, and is reopened. The first drain writes its slot and is killed.
The new redo log's notes then go bad, and `--volume-only` gives zeros that the disk never had. Found by a tester of the fix for held drains.

**Promise.** P6, R24.

**Cause.** `unlist_leftovers` makes a new pair only if etcd says that the last one is claimed. etcd keeps only the last claim, and a file that has gone back ends in an earlier pair.

**Fix.** A reopen copies the map whenever the file has a pair. By reading, that doesn't help if etcd is lost and the file also goes back to before the held drain's pair.

**Cost.** One copy of the map in each reopen of such a clone.

**Tests.** `known_issues/overtaken-drain-lists-given-up-blocks`, `regressions/without_etcd/recovery-forgets-held-drain`.
