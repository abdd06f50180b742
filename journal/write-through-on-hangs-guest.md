# `write-through on` failed, and hung the guest

**How it showed.** A disk's owner had just died, and nothing had fenced it. The command failed, yet the setting was on, and the restarted guest's first write hung.

**Cause.** The command refused only if the record already listed a former owner. It switched first, and found out in the drain that followed.

**Fix.** It drains first, which succeeds only if no former owner is unfenced, and switches afterwards. An owner that dies in between is no different from one that dies after the command.

**Test.** `write_through_is_not_switched_on_for_a_disk_whose_owner_has_only_just_fallen_silent`, in `crates/lab/tests/end_to_end/unfenced.rs`.

**Cost.** One more drain in that command.
