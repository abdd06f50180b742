# crashed-lone-host-needs-reopen

Found by a model, as tester core.

**How it showed.** A host crashed while its only peer was stopped. The disk needed a reopen, although the array had every write.

**Cause.** A taker demanded a holder even of a head that takes no writes.

**Fix.** Rule S15: see [an owner without a peer](../an-owner-without-a-peer.md).

**Test.** The script of this name in crates/lab/tests/known_issues, and `a_lone_owners_crash_needs_no_reopen_and_keeps_its_snapshot` in crates/disk/tests/hosts.

**Cost.** A lone owner's reads each need the array and etcd, and each of its checkpoints a rename. This is not measured.
