# failed-revert-discards-disk-later

Found by a model, as tester tools.

**How it showed.** A revert failed on a full array. Once there was room, the host carried it out all the same.

**Cause.** The logger repeated a change for ever.

**Fix.** It tries only while the command waits. A failed try may be in the folder, so a checkpoint that changes nothing follows it. A try that is under way can't be called back, and the command says so. The script no longer accepts those words as an excuse.

**Test.** The script of this name in crates/lab/tests/known_issues, and `a_reset_that_was_given_up_is_not_tried_again_and_leaves_the_disk_used` in crates/disk/tests/hosts.

**Cost.** One checkpoint after a change that was given up. This is not measured.
