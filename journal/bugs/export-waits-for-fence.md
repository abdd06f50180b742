# export-waits-for-fence

Found by a model, as tester plain.

**How it showed.** A running plain disk couldn't be exported while its dead owner was unfenced.

**Cause.** The command ran a whole drain, with write-back.

**Fix.** That of [durable-flush-waits-for-fence](durable-flush-waits-for-fence.md).

**Test.** The script of this name in crates/lab/tests/known_issues, and `a_flush_waits_for_no_fence` in crates/disk/tests/hosts.

**Cost.** None.
