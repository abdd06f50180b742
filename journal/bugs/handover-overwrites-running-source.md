# handover-overwrites-running-source

Found by a model, as tester caveats.

**How it showed.** After a failed migration the source runs on. A mistaken `handover --to` is accepted, and the destination's stale write replaces flushed data, though the owner could tell.

**Cause.** Nothing compared the destination's waiting writes with the source's later ones.

**Fix.** A host keeps the arrival of each export's last write. If that is over 2 s later than the oldest waiting write, `status` advises only the detach, and `handover --to` is refused. A source whose daemon has restarted or is silent shows nothing.

**Test.** [The script](../../crates/lab/tests/regressions/lone_bugs/handover-overwrites-running-source).

**Cost.** One relaxed store for each write; not measured.
