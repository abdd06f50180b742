# The redo log that the guide left behind was applied to the next disk of its name

**How it showed.** A disk without a manifest is brought back as docs/recovery.md says, and its old redo log, which had unapplied writes, stays on the array. The new disk is written, drained and released, as for a resize.
`disk adopt` refuses it for that redo log, and advises `disk restore`. That advises `--redo-log`, and then puts the old writes over the drained ones. The released file itself is unharmed, and `--volume-only` would have been right, but the
message warns against that. The restore is refused if the guest has overwritten a witness. Found by a tester of the operator's tools.

**Promise.** P4, R33.

**Cause.** The guide's `disk adopt --volume-only` and `disk delete` end the old identity, but `end_identity` moved aside only a redo log that a sound manifest named. Adoption and restore then go by the name, as they must in a copy without hard links.

**Fix.** An adoption sets aside every redo log of the identity that it ends, also if the volume has been renamed, and does so before the file loses its hidden name. A copy that bears another disk's name stays.
`upgrade` takes a redo log that is set aside for a sign that the clone has been written, as it does one that is in place.

**Cost.** The operator must restore before adopting, as the guide has it, or else rename the redo log back.

**What is left.** A volume that has lost its hidden name still has this bug, since only the name ties the redo log to it. Setting that redo log aside as well cured it, but was undone: `interrupted_commands` then found a surplus
`damaged-redo.NAME.ID.other` in three series of `disk adopt --volume-only`, and the cause of that is not known.

A redo log also stays if its identity leads to another file, which may need it. It still stops a plain adoption of that name. A restore with it reads that other file, and gives the earlier disk.

**Test.** `known_issues/spent-redo-log-undoes-writes`, and `known_issues/spent-redo-log-outlives-its-volume` for the renamed volume. That script is still expected to fail, by the 4096 bytes of its other disk, which has lost its hidden name.
