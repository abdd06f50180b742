# refused-reset-discards-disk

Found by a model, as tester ledger.

**How it showed.** A VM started just after a reset's checkpoint. The command refused the disk as attached, but had discarded its content.

**Cause.** The host took a seal for a failure, although the taker inherits that checkpoint.

**Fix.** It waits for the next head, and succeeds if that one's base has the change. If the host dies or its answer is lost just then, the command can still refuse a disk that it has reset.

**Test.** The script of this name in crates/lab/tests/known_issues, and `a_reset_that_a_start_interrupts_succeeds_just_if_it_has_taken_effect` in crates/disk/tests/hosts.

**Cost.** None.
