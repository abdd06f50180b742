# With too few hosts, a dead owner's disk can't even be read

**How it showed.** The check's `too_few_hosts`: one of N + 1 hosts was powered off and not fenced. A survivor took its disk over, but answered none of a guest's reads until the dead host was back.
The guarantees said that reads go on (P45). Nothing was lost or wrong.

**Cause.** An owner serves only after the swap that ends its takeover (R7, step 5). That needs N peers, or else a record that is clean, and no record becomes clean before the fence (R23).

**Not fixed.** If the owner has inherited unlogged writes, it must wait. It can't tell which of them were acknowledged, and a read must not show one that its own crash would undo.
With everything logged and the mark in the record, reads would seem to be safe. But that takes a new state, in which an owner serves while its record is recovering, and the takeover trigger, forwarded reads,
the simulator's checks and `recover` all rely on there being none. It has not been tried.

**Test.** `a_dead_owners_disk_is_read_although_too_few_hosts_are_left`, in `crates/log/tests/corners/fences.rs`, is expected to fail. It also shows that the fence ends the wait.
