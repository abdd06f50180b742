# An evacuated host still needed a fence

**Found by** a model, as the tester `core`.

**How it showed.** A host was powered off as `evacuate` returned, and its former plain disk could not be drained.

**Cause.** The writer process marked its sessions only after the daemon had ended.

**Fix.** A daemon that leaves has its writers end first. `evacuate` fails if a write still hangs after that, and names the fence if the host could not reach the array to say that none does.

**Test.** The script [evacuated-host-still-needs-fence](../../crates/lab/tests/regressions/proofs/evacuated-host-still-needs-fence).

**Cost.** A stop takes about half a second longer on a host that has a writer, and up to 10 s if that hangs.
