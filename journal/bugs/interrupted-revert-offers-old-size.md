# interrupted-revert-offers-old-size

Found by a model, as tester clients.

**How it showed.** A revert to a larger snapshot was killed near its end. Later a backup beside a slow owner was short.

**Cause.** The handshake offered the size in etcd's record, which only the command brings up to date.

**Fix.** That of [grown-disk-is-copied-short](grown-disk-is-copied-short.md). The record stays old until the command is run again.

**Test.** The script of this name in crates/lab/tests/known_issues, and `a_client_that_was_told_a_guessed_size_is_served_only_if_that_is_right` in crates/disk/tests/hosts.

**Cost.** That backup fails, and must be run again. This is not measured.
