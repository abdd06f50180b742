# write-past-end-stops-logging

Found by a model, as tester ledger.

**How it showed.** A VM was offered the size from before a revert, and wrote past the disk's end. No later write reached the array.

**Cause.** Only the handshake's size limits a write, and that was a guess.

**Fix.** That of [grown-disk-is-copied-short](grown-disk-is-copied-short.md): no write of such a connection is numbered until its size is confirmed. A disk can't shrink under a token.

**Test.** The script of this name in crates/lab/tests/known_issues, and `a_client_that_was_told_a_guessed_size_is_served_only_if_that_is_right` in crates/disk/tests/hosts.

**Cost.** That VM gets errors, and must be started again. This is not measured.
