# After a recovery, an old head was served and its later files deleted

- **Found by** a model, as tester array.
- **How it showed.** A head lost its last renames, and etcd was recovered. Hosts served old data, and deleted the newer segments.
- **Cause.** Only exports and checks looked for files of a later epoch than the head's.
- **Fix.** `recover` keeps such a head out of etcd. A host that finds no entry in etcd lists the folder, and the disk waits. A reopen goes on from the latest epoch's files.
- **Test.** `crates/lab/tests/regressions/repairs/old-head-makes-sweep-delete-writes`.
- **Cost.** One listing for each disk in a recovery, and at a first look if etcd has no entry.
