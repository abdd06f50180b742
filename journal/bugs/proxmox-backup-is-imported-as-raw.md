# A Proxmox backup was imported as a raw disk

**Found by** a model, as the tester `reports`.

**How it showed.** A `.vma.zst` gave an image in which no block was right.

**Cause.** Whatever the library didn't know was taken for a raw disk.

**Fix.** The archives of Proxmox, Ceph, ZFS and Btrfs, and ESXi's SEsparse files, are refused by their first bytes. Only the VMA has a test. A raw disk has no mark of its own, so a format that is on no list still passes.

**Test.** The script [proxmox-backup-is-imported-as-raw](../../crates/lab/tests/regressions/proofs/proxmox-backup-is-imported-as-raw).

**Cost.** None.
