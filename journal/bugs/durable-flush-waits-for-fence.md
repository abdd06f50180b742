# durable-flush-waits-for-fence

Found by a model, as tester plain.

**How it showed.** Durable flush couldn't be switched on while a plain disk's dead owner was unfenced.

**Cause.** The command ran a whole drain, with write-back.

**Fix.** It uses `Command::Flush`, which leaves write-back out where that needs a fence.

**Test.** The script of this name in crates/lab/tests/known_issues, and `a_flush_waits_for_no_fence` in crates/disk/tests/hosts.

**Cost.** None.
