# Commands that failed took effect, and `status` timed a drain that couldn't happen

Reopen's part has [its own page](reopen-cannot-be-repeated.md).

**How it showed.** A former owner was unfenced. `durable-flush off` failed, and the setting was off. `status` said how long a drain would take.

**Cause.** Every switch changed the record and then drained the disk, which waits for the fence. The estimate only divided the dirty bytes by the array's pace.

**Fix.** Switching off needs the drain only to give the owner the record, so it succeeds although the drain waits. `durable-flush on` drains before it switches, as `write-through on` does.
`status` says "a drain would have to wait" while a disk waits, or a host has trouble with the array.

**Tests.** `regressions/names/failed-commands-take-effect`. The guide's test of `write-through DISK off` before a fence required the failure, and now requires success and the new setting.

**Cost.** One more drain in `durable-flush on`, which can no longer be switched on before a fence. `drain_estimate_seconds` in `status --json` may be `null`.

**What is left.** If a host falls silent during a switch, the command fails and says that the setting is switched. The metric `blockpool_drain_estimate_seconds` is still only the quotient.
