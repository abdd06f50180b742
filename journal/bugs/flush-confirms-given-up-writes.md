# flush-confirms-given-up-writes

Found by a model, as tester clients.

**How it showed.** A durable flush waited on a disk without holders. A reopen gave its writes up, and the flush succeeded.

**Cause.** Any later head satisfied it.

**Fix.** A flush, and the wait of a write-through write, fail once the content has been replaced (D16). A migration's source still has its flush answered.

**Test.** The script of this name in crates/lab/tests/known_issues, and `neither_a_flush_nor_a_snapshot_confirms_writes_that_a_reopen_has_given_up` in crates/disk/tests/hosts.

**Cost.** None.
