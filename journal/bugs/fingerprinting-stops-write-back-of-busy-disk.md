# fingerprinting-stops-write-back-of-busy-disk

**Found** by a model that tested writes.

**How it showed.** The guest of a newly adopted volume kept writing. Nothing was written back or cleaned, and the folder grew to 1.8 GiB for 64 MiB of live data.

**Cause.** A disk has one job at a time. A job of fingerprinting reads 1 GiB, and only while the host logs nothing. Only a drain could end it early.

**Fix.** It ends, and keeps its progress, once the folder is beyond its bound or the array is full.
A first try also ended it for any write-back that was due. Four tests of `crates/sim/tests/pacing.rs` then failed: their disks are adopted, so they had never had a write-back beside their logging. That showed [another bug](commit-has-no-floor.md).

**Cost.** A job that ends early loses the reads of its last group. On a host that is never idle, a new disk is written back only at its bound, or for a drain.

**Test.** `fingerprinting_makes_way_…` in `crates/disk/tests/hosts/shares.rs`, and the script of this name.
