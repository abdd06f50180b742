# fingerprinting-stops-write-back-of-busy-disk

**Found** by a model that tested writes.

**How it showed.** The guest of a newly adopted volume kept writing. Nothing was written back or cleaned, and the folder grew to 1.8 GiB for 64 MiB of live data.

**Cause.** A disk has one job at a time. A job of fingerprinting reads 1 GiB, and only while the host logs nothing. Only a drain could end it early.

**Fix.** It ends, and keeps its progress, when any other chore is due: at once for lack of room, and otherwise after 5 s. While it waits for its turn it makes way at once.

**Cost.** A job that ends early loses the reads of its last group. On a host that is never idle, a busy disk gets 4 MiB of fingerprints in each turn.

**Test.** `fingerprinting_makes_way_…` in `crates/disk/tests/hosts/shares.rs`, and the script of this name.
