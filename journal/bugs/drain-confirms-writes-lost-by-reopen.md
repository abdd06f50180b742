# drain-confirms-writes-lost-by-reopen

Found by a model, as tester record.

**How it showed.** A drain and a snapshot ran across a power cut and a reopen, and both succeeded without the writes before them.

**Cause.** The command was sent again, and any later head satisfied it.

**Fix.** A drain compares the `content_since` of its first and last head. A host refuses a snapshot whose command has read an earlier one. `blockpool drain` passes over a disk with auto-reset, since a large site's drain would otherwise fail whenever a desktop shut down.

**Test.** The script of this name in crates/lab/tests/known_issues, and `neither_a_flush_nor_a_snapshot_confirms_writes_that_a_reopen_has_given_up` in crates/disk/tests/hosts.

**Cost.** One more read of etcd for each disk of a drain. This is not measured.
