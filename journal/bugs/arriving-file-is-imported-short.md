# A file that was still arriving was imported short

**Found by** a model, as the tester `reports`.

**How it showed.** An import that began during a copy published the part that was there at its start.

**Cause.** The length was taken once, and a copy takes no lock.

**Fix.** The file's length and time of last write must be the same after the import as before it. `image adopt` compares them around its indexing. A writer that is stalled for the whole import still can't be told from one that has ended.

**Test.** The script [arriving-file-is-imported-short](../../crates/lab/tests/regressions/proofs/arriving-file-is-imported-short).

**Cost.** Two `statx` calls.
