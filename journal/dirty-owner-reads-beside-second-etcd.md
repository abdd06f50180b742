# The owner of a dirty disk served older data beside a second etcd

**How it showed.** A partition left the owner alone with etcd, and its disk stayed dirty, since that one volume hung. The other hosts got a copy of etcd, and one of them took the disk over and acknowledged
a write. The former owner answered a read with the older data, until it next looked at the notices, up to 10 s later (P4, P5, P11).

**Found by** a tester of [the fix for a second etcd](etcds-side-by-side.md). A review had suspected it. It was older than that fix.

**Cause.** The daemon guessed from etcd's answer whether a read depended on it, and checked the notices only if the record was clean. An owner of a dirty disk that has no lease confirms its reads by the record too (R9).
It would have looked at the array as it swapped its silent peers out, but with no other member in its etcd it swapped no more.

**Fix** (R35). The log asks for the check itself, with `EtcdOp::CheckProgress`, once the record has been read for a client's read that still has no lease. The daemon no longer guesses.

Marking the read of the record was not chosen. A disk has one call for its record at a time, so swaps, notes and drains would have queued behind the check, and that has starved drains before.

**Tests.** `regressions/without_etcd/dirty-owner-reads-beside-second-etcd`. The tester's script raced with the owner's 10 s, and won in four runs of four. A busy machine would lose, so the test
shows the owner the earlier notices until its last look before the read. `corners/second_etcd.rs` shows that an earlier check doesn't count, and that a slow one holds up no new peer.

**Cost.** While a dirty disk has no lease, its reads and flushes wait for a listing of the notices, as [a clean disk's do](etcds-side-by-side.md). If the array has just stopped answering they wait 2 s, once, or until there is a lease.

**What is left.** As for a clean disk, an owner whose array is silent goes on without the check, and a successor waits only 0.5 s for its notice.
