# A short pause of the only peer stops an idle disk until etcd is back (open)

**How it shows.** etcd is down, and there are N + 1 hosts. A disk has a guest and nothing dirty. Its peer stands still for 3 s and runs again, with all that it held. From then on even the guest's reads hang (P44).
The documents except only the writes to a disk whose peer fails. Nothing is lost or wrong.

**Found by** a tester of the core.

**Cause.** `Replication::mend_segments` finds the peer silent, no candidate and an empty log. So it drops its stream, and proposes a record with no segments. That swap stays open (R5), and
without a stream there is neither a lease for reads (R9) nor a segment for writes.

**The fix to try.** While a disk has a client, propose that only after a read of the record that began after the peer fell silent has been answered (a ticket). Then only an etcd that fails between the two is still a trap.
A peer that is leaving must still be released (R29). This has not been tried.

**Test.** `known_issues/short-pause-waits-for-etcd` is expected to fail.
