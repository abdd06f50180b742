# `recover` brought back writes that a reopen had given up

**How it showed.** The simulator found it, in seed 1073742905 of `tests/identity.rs`, once other fixes had reshuffled the seeds. A disk was reopened and read. A host that had not heard of that still had a mirror with
the writes that were given up. Had etcd been lost then, with the hosts that knew better silent, `recover` would have put those writes back.

**Cause.** Until its guest writes, nothing on the array shows that a disk has been reopened. The mirror's writes were above the chain's end.

**Fix** (R27). The takeover after a reopen [owes a batch](unanswered-write-returns-from-a-saved-log.md) too, so the chain ends in its epoch.

**Tests.** That seed, and `nor_does_a_write_that_a_reopen_has_given_up` in `corners/lost_etcd.rs`.

**Cost.** One empty batch for each disk that is reopened or recovered. [On a full array that can wait](reopen-hangs-on-full-array.md).

**What is left.** As for the other takeovers that owe a batch: [more than N holders may be lost before it is written](unanswered-write-returns-after-a-move.md#what-is-left).
