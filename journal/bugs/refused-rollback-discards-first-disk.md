# refused-rollback-discards-first-disk

Found by a model, as tester reports.

**How it showed.** A Proxmox VM has two disks, and the second one's snapshot is damaged. The rollback is refused, but only after it has discarded the first disk's content.

**Cause.** Proxmox's question whether a rollback is possible only looked for the snapshot's name.

**Fix.** It makes all of a revert's checks of the snapshot and its image.

**Test.** [The script](../../crates/lab/tests/regressions/repairs/refused-rollback-discards-first-disk).

**Cost.** A rollback reads each snapshot twice.
