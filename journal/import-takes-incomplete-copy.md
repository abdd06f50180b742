# What an interrupted import has left is imported

**How it showed.** An import is killed, and its file on the array is imported under another name. Half of that image is zeros. Found by a tester of the operator's tools.

**Promise.** P50.

**Cause.** Only an adoption asks for the mark of an unfilled volume.

**Fix.** A source that is a file of the array must not be marked as incomplete.

**Cost.** None.

**What is left.** A snapshot's copy of such a file is taken, like any other file.

**Test.** `regressions/names/import-takes-incomplete-copy`.
