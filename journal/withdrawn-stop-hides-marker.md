# After a withdrawn stop and a lost marker, each command asked for the other

**How it showed.** The old etcd is back for a moment when `recover` has claimed the new one, so the command withdraws its stop and fails. Then the marker is lost. `recover` says to run `array init`, and that says to run `recover`.
Nothing is lost. A review of [the earlier fix](lost-marker-stops-recover.md) suspected it, and a tester of the operator's tools reproduced it.

**Promise.** P48 and P50.

**Cause.** `put_marker_back_amid` tells the array from a bare mount point by the run's requests, and none is left.

**Fix.** It goes by the folder of those requests, which stays.

**Cost.** None.

**Test.** `regressions/without_etcd/withdrawn-stop-hides-marker`.
