# status-stays-critical-after-new-mount

**Found** by a model that tested the array.

**How it shows.** A path hangs for good, and the array is mounted anew. All works, but `status` goes on saying that folders and volumes don't answer.

**Cause.** Probes and requests that were stuck in the former mount counted for ever.

**Fix.** They are forgotten when the host takes another directory for the array.

**Test.** `regressions/troubles/status-stays-critical-after-new-mount`, and `what_is_stuck_in_a_former_mount_is_forgotten_and_the_new_one_is_probed`.
