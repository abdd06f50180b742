# A saved log brought back a write that a read had shown to be gone

**How it showed.** In a review of [saved logs](etcd-lost-after-a-move.md). An owner was cut off with a write that had not reached its peer. The peer took over, found no peers, had nothing to log, and served
the old content. Then it was lost together with etcd. After `recover` the disk had the write.

**Cause.** A deposed owner's log includes its uncommitted writes, and it saved those too. Nothing on the array or in an answering host showed that the takeover had ended.

**Fix.** A deposed owner saves only what it had committed, as one does that has not heard of the takeover.

**Test.** `a_deposed_owner_brings_no_unanswered_write_back` in `corners/lost_etcd.rs`.

**Cost.** An owner that is deposed amid writes keeps a second list of its unlogged blocks, and the few that those writes replace, until the takeover ends.

## From a log that can't tell

**How it showed.** The same review saw that a takeover which has sealed such a write, or a mirror that has it, can't tell that it was uncommitted. So it returned if that takeover was overtaken unawares, or if with N of 2 or more the
former owner was silent too. A later review suspected the same of a peer's parting log that outlasts its owner's, and a test bore that out.

**Fix** (R27). A takeover that hasn't sealed the writer owes a batch, as an empty slice does, if there is a log that it may have missed: another peer's, an earlier takeover's or a parting log. The chain then ends in its epoch, above every
older saved write. It needn't wait for that batch before it serves. The record isn't clean until then, so it serves only with peers, whose mirrors `recover` prefers to any older log.

A first attempt had every takeover from peers owe that batch. That added a write to most failovers, and broke `a_bad_sector_where_the_next_header_would_go…`. With one peer and no rival, the only log that can have the write is the one that was sealed.

**Tests.** `nor_does_a_takeover_that_was_overtaken` and `nor_does_a_peers_parting_log_that_outlasts_its_owners`, in `corners/lost_etcd.rs`.

**Cost.** One empty batch in such a takeover, if it has nothing else to log.

**What is left.** If more than N holders are gone before that batch is written, the write can still return, along with the loss that the operator accepts.
It no longer can [if the disk moves before then](unanswered-write-returns-after-a-move.md).
