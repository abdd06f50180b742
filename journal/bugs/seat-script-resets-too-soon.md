# seat-script-resets-too-soon

**Found by** a fixer who ran the newer scripts repeatedly under load. moved-seat-spoils-join-token couldn't set its scene in 1 of 12 runs.

**Cause.** The script draws a new member id for hv2 with `etcd reset`, right after hv3 has joined. hv2 hears of the third voter only in its next round, up to 250 ms later. Until then it takes itself for one of two, and keeps its data so that etcd keeps its quorum. That is the safe choice, so the script was wrong.

**Fix.** The script waits until hv2 has saved all three voters.

**Test.** The script itself, whose checks are unchanged.

**Cost.** None for the product.
