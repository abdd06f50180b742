# failover-to-replica-hides-next-step

**Found** by a model that tested the fix of [a doubted directory](../a-doubted-directory.md), which had caused it.

**How it shows.** Hosts wait for an absent one after a failover to a replica. Neither `status` nor a drain says so any more.

**Cause.** The advice came with a failed write, and no request got that far now.

**Fix.** The probe of the marker fails with that advice. Waiting requests now also share one trial a second, since each calls every host.

**Test.** `regressions/going_back/failover-to-replica-hides-next-step`.
