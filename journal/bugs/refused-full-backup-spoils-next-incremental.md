# A refused full backup spoilt the next incremental one

**Found by** a model, as the tester `tools`.

**How it showed.** A backup restored to a mix of two states of the disk.

**Cause.** Only a name tied a backup's file to its snapshot, and the refused steps had taken a new snapshot of that name.

**Fix.** Each file carries its snapshot's pinned name, and the next backup asks for the changes since that. The steps test for the file first, and say why they stop.

**Test.** The script [refused-full-backup-spoils-next-incremental](../../crates/lab/tests/regressions/proofs/refused-full-backup-spoils-next-incremental).

**Cost.** A chain that was begun with the former steps needs a new full backup.
