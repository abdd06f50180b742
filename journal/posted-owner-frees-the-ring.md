# An owner that had posted its log freed the ring under its successor

**How it showed.** A leaving host lacked etcd, and another guest kept it. So it posted the log of a disk that had no VM, and went on applying that disk. A host that had etcd, and could reach neither that owner nor its peer, took the
disk over from the file, and served it before the fence. The first owner then wrote a note, and discarded the ring behind it. The successor's chain ran through that ring, and it could read only 257 of 2,000 logged blocks.

**Found by** the reviews, as a [suspicion](suspicions.md), and reproduced as a corner test.

**Cause.** A note counts once its owner has checked that it still is one (R23), and a read lease will do for that, since a takeover waits for the leases of the peers that it seals. A takeover from a whole parting log seals nobody.
So the peer went on giving leases.

**Fix** (R29). A closed ownership trusts no lease (`Owner::has_lease`). Its notes count only once it has read the record.

**Cost.** Until etcd is back, such a disk's ring isn't freed, and it gets at most one more note. It has no client, and its file has all that is not logged.

**Test.** `an_owner_that_has_posted_its_log_frees_nothing_…` in `corners/shutdown.rs`. It fails if a closed owner trusts its lease.
