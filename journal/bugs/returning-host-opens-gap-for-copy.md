# returning-host-opens-gap-for-copy

**Found** by a model that tested the journal's leads.

**How it shows.** Two hosts rightly wait on a copy while the third is stopped. Just as that joins, a few flushes are answered from the copy.

**Cause.** The trial asked the roster, but absence was judged by etcd, which knew of the newcomer 30 ms earlier.

**Fix.** Absence is judged by who has seen this very trial: see [a doubted directory](../a-doubted-directory.md).

**Test.** `regressions/going_back/returning-host-opens-gap-for-copy`, which CI leaves out. `lone-copy-takes-flushes-in-outage` covers the same rule there.
