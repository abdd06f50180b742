# A short pause of the only peer stopped an idle disk until etcd was back

**How it showed.** etcd was down, and there were N + 1 hosts. A disk had a guest and nothing dirty. Its peer stood still for 3 s and ran again, with all that it held. From then on even the guest's reads hung (P44).
Nothing was lost or wrong.

**Found by** a tester of the core.

**Cause.** `Replication::mend_segments` found the peer silent, no candidate and an empty log. So it dropped its stream, and proposed a record with no segments. That swap stayed open (R5), and
without a stream there is neither a lease for reads (R9) nor a segment for writes.

**Fix** (R5). While a disk has a client, the owner proposes that only after etcd has answered a read that began after the peer fell silent. A host that is leaving is released at once, as before (R29).
If etcd fails after that read, while the peer is still silent, the disk waits for etcd like any that has lost its peer.

**Test.** `regressions/without_etcd/short-pause-waits-for-etcd`.

**Cost.** One more read of the record for each such disk, which becomes clean that much later.
