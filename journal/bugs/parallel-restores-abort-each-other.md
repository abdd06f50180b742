# Parallel restores aborted each other

**Found by** a model, as the tester `tools`.

**How it showed.** Of several restores of a lost image's clones, all but the last to start failed.

**Cause.** Each took the running import of the image for an interrupted one, and took it over.

**Fix.** A restore that has lost the import waits for the image, and uses it.

**Test.** The script [parallel-restores-abort-each-other](../../crates/lab/tests/regressions/lone_bugs/parallel-restores-abort-each-other).

**Cost.** Each restore that starts meanwhile still begins the import anew.
