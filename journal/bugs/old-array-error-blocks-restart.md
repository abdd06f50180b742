# old-array-error-blocks-restart

Found by a model, as tester core.

**How it showed.** Long after a failure of the array, a daemon with a busy guest didn't end on SIGTERM.

**Cause.** It took a leftover trouble of upkeep for writes that can't be logged.

**Fix.** That of [mended-array-is-still-blamed](mended-array-is-still-blamed.md). Troubles of upkeep also no longer keep a daemon.

**Test.** The script of this name in crates/lab/tests/known_issues, and `a_mended_array_is_no_longer_blamed` in crates/disk/tests/hosts.

**Cost.** None.
