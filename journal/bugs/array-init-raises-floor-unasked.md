# array-init-raises-floor-unasked

**Found** by a model that tested recoveries, with a made-up next release.

**How it shows.** Amid an upgrade host by host, etcd and the array's marker are lost. `array init` from the new package ends with its usual advice to recover, but has raised the floor. The hosts with the old release are then locked out.

**Cause.** It noted its own level on the array before it had seen that the array is empty.

**Fix.** The two steps have changed places.

**Test.** `regressions/upgrading/array-init-raises-floor-unasked`.
