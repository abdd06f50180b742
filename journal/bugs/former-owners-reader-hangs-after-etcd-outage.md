# former-owners-reader-hangs-after-etcd-outage

**Found** by a model, as tester record. A reader connected during an outage of etcd, through a host that had once owned the disk. Its reads still hung after etcd was back.

**Cause.** The handshake went by an old head that named this very daemon as the owner. The read waited for that owner, which had long ended, and nothing looked at the head.

**Fix.** A host that has no log of the epoch looks at the head instead.

**Tests.** The script of this name, and `a_reader_is_served_although_…` in succession.rs.

**Cost.** None.
