# restart-of-destination-blinds-handover-guard

**Found** by a model that tested the leads of earlier testers.

**How it showed.** A source wrote while the destination's daemon was being restarted, and `handover --to` was accepted.

**Cause.** The guard compared two clocks, and the destination's began anew at each reconnect.

**Fix.** The destination's daemon has the wait noted in the head. Every later takeover, the handover's too, looks for a write in the sealed log (A7). [The decision](../only-the-log-knows.md) has the options.

**Cost.** A destination that waits for over half a second costs a flush and a takeover. Below floor 2 the bug remains.

**Test.** `a_destination_gets_the_disk_only_if_…` in `disk/tests/hosts/written.rs`, and the script of this name.
