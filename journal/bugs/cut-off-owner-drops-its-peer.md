# cut-off-owner-drops-its-peer

Found by a model, as tester core.

**How it showed.** An owner that was cut off gave up its peer in order to drain. After its crash the disk needed a reopen.

**Cause.** A taker demanded a holder even of a head that takes no writes.

**Fix.** That of [crashed-lone-host-needs-reopen](crashed-lone-host-needs-reopen.md).

**Test.** The script of this name in crates/lab/tests/known_issues, and `a_lone_owners_crash_needs_no_reopen_and_keeps_its_snapshot` in crates/disk/tests/hosts.

**Cost.** The same. This is not measured.
