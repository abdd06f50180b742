# A resumed host overwrote drained writes

**Found by** a model, as the tester `plain`.

**How it showed.** A stopped host was fenced as off. Once it ran again, its writer put an old block over a newer one.

**Cause.** The writer looked at its marks by the clock, and a waiting request came first.

**Fix.** Each write follows a reading of the fence mark that began after its request came. Writes that come together share one. A host that is frozen between that reading and the write's leaving the machine can still send it. Only the array could refuse that, so a fenced host must be booted, and not resumed.

**Test.** The script [resumed-host-overwrites-drained-writes](../../crates/lab/tests/regressions/proofs/resumed-host-overwrites-drained-writes).

**Cost.** One request for attributes for each group of writes to home volumes, and up to two round trips of delay. Not measured.
