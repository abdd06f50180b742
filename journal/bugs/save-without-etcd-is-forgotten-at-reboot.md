# save-without-etcd-is-forgotten-at-reboot

**Found** by a model that tested the leads of earlier testers. A VM was saved while etcd was down, and its host rebooted. What it read could then be discarded with no `--force`.

**Cause.** The owed detach had a copy under /var/lib, but the list of what the VM reads was only in /run.

**Fix.** The list is put under /var/lib too, before the step.

**Test.** The script of this name, and `a_step_that_is_kept_outlives_run`.

**Cost.** One more flush of the host's disk when a detach has failed.
