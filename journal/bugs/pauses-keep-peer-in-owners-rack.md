# pauses-keep-peer-in-owners-rack

**Found** by a model that tested the fixes of timers, which had caused it.

**How it shows.** After five short pauses of the far host, a disk's peer stays in its owner's rack for a minute. That rack's failure then loses writes.

**Cause.** The fix of [disk-goes-round-half-broken-rack](disk-goes-round-half-broken-rack.md) ranked a host's past failures above its failure domain.

**Fix.** That fix is undone.

**Test.** `regressions/succession/pauses-keep-peer-in-owners-rack`.
