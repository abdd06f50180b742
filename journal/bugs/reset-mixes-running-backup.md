# reset-mixes-running-backup

Found by a model, as tester clients.

**How it showed.** A reset ran while a stopped VM's disk was copied. The copy succeeded, as part disk and part image.

**Cause.** A reader's connection was bound to nothing.

**Fix.** It is bound to the head's `content_since`, and fails for good once that has moved (D16). Reads wait between a reset's rename and its checkpoint, so a reader that connects then sees only one side.

**Test.** The script of this name in crates/lab/tests/known_issues, and `a_reader_never_sees_both_sides_of_a_reset` in crates/disk/tests/hosts.

**Cost.** A reader must open the disk again after a reset, also after one that was given up. One that connects again by itself after a daemon's restart counts as new. This is not measured.
