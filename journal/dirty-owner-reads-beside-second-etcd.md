# The owner of a dirty disk serves older data beside a second etcd (open)

**How it shows.** A partition leaves the owner alone with etcd, and its disk stays dirty, since that one volume hangs. The other hosts get a copy of etcd, and one of them takes the disk over and acknowledges
a write. The former owner answers a read with the older data, until it next looks at the notices, up to 10 s later (P4, P5, P11).

**Found by** a tester of [the fix for a second etcd](etcds-side-by-side.md). A review had suspected it. It is older than that fix.

**Cause.** `Witness::execute` (`daemon/progress.rs`) asks for a check of the notices only if the record is clean. An owner of a dirty disk that has no lease confirms its reads by the record too (R9).
It would look at the array as it swapped its silent peers out, but with no other member in its etcd it swaps no more.

**The fix to try.** Let the log say why it reads the record, in `OwnershipCheck::pop_confirmed`, and check every such read that names this host, clean or dirty. Notes are confirmed by the same path, and checking those too
has starved drains before, so mark only guests' reads. A swap also counts as such a read (`RecordView::step`), and waits only 0.5 s for its check. This has not been tried.

**Test.** `known_issues/dirty-owner-reads-beside-second-etcd` is expected to fail. The tester's script raced with the owner's 10 s, and won in four runs of four. A busy machine would lose, so the test
shows the owner the earlier notices until its last look before the read.
