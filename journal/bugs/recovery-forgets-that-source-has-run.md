# recovery-forgets-that-source-has-run

**Found** by a model that tested the leads of earlier testers.

**How it showed.** A handover that had rightly been refused was accepted after etcd was recovered, and the destination's old write replaced the source's newer one.

**Cause.** Only etcd had the note that the source had run.

**Fix.** The head has it, for as long as it has the incoming token (A7). [The decision](../only-the-log-knows.md) has the options.

**Cost.** Two bits of the head. Below floor 2 the bug remains.

**Test.** `a_destination_gets_the_disk_only_if_…` in `disk/tests/hosts/written.rs`, and the script of this name.
