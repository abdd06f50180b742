# two-hosts-take-refreshed-replica

**Found** by a model that tested the journal's leads.

**How it shows.** A mount fails over to a replica that is still being refreshed, and a host that can't be reached starts on the array. Durable flushes are then answered from the replica.

**Cause.** That host's visit reached the replica, and counted as proof that it had started there.

**Fix.** A visit settles nothing in [a doubted directory](../a-doubted-directory.md).

**Test.** `regressions/going_back/two-hosts-take-refreshed-replica`, which CI leaves out, and `a_replica_answers_nothing_even_once_it_has_a_later_visit`.
