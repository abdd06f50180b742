# A write hid an old volume from a drain

**Found by** a model, as the tester `plain`.

**How it showed.** A volume went back, the guest rewrote its journal, and a drain succeeded although 4 MiB were missing.

**Cause.** Only the last two rounds of write-back had samples, and the guest had overwritten all of those. A drain also dropped a mismatch if anything had been logged meanwhile.

**Fix.** The 64 samples are thinned out evenly, so all ages keep some, and twelve stay for good. One that is overwritten frees its place. A drain compares again where it used to drop a mismatch. Comparing an overwritten sample's old fingerprint was rejected, since an interrupted round may have left any later version there. Samples remain samples: only `disk check` reads every block.

**Test.** The script [write-hides-old-volume-from-drain](../../crates/lab/tests/regressions/proofs/write-hides-old-volume-from-drain).

**Cost.** None. The format and the number of reads are the same.
