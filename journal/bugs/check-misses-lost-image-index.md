# A check missed an image's lost index

**Found by** a model, as the tester `tools`.

**How it showed.** `disk check` called a clone sound that no host could read.

**Cause.** The check shares the export's reader, which does without an index and tells nobody.

**Fix.** It reads every block of the index, and names that file if one is bad.

**Test.** The script [check-misses-lost-image-index](../../crates/lab/tests/regressions/proofs/check-misses-lost-image-index).

**Cost.** Up to 0.8% more reading.
