# A repeated backup restored a former disk

**Found by** a model, as the tester `tools`.

**How it showed.** After two copies to one place, a restore gave a deleted plain disk, and not the layered one that had its name.

**Cause.** Of two manifests, the one whose volume had the name won. That holds on the array, but not in a copy that deletes nothing.

**Fix.** The volume's name decides only among plain disks. If one is layered, `--identity` is needed.

**Test.** The script [repeated-backup-restores-former-disk](../../crates/lab/tests/regressions/proofs/repeated-backup-restores-former-disk).

**Cost.** A plain disk too now needs `--identity` while another disk's manifest is unreadable.
