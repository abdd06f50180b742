# A late delete retired the manifest of a recovered disk

**How it showed.** `disk delete` was paused just before it removed manifest 0. etcd was lost, and `recover` brought the disk back. The command woke and removed the file, so the next `recover` left a live disk out.

**Cause.** Reading the marker and removing the file are two steps, and nothing could stop the second.

**Fix.** A retirement makes a folder of its own, the *chute*, then reads the marker, and then renames manifest 0 into the chute. `recover` removes all chutes after it has taken the marker and before it lists the
manifests. So either the manifest is gone by then, or the rename fails. This covers releases and images too.

**Test.** `a_delete_that_wakes_after_a_recovery_retires_no_manifest`. The model in `recovery_model/catalog.rs` has lost its exemption, and breaks without the step that removes the chutes.

**Cost.** About ten more ops on the array for each removal.

[A full array](late-delete-on-full-array.md) needed more. The lab's stand-in has no chutes.
