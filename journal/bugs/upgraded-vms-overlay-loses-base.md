# upgraded-vms-overlay-loses-base

**Found** by a model, as tester newvms. A VM keeps the watcher of 3bd29fad through an upgrade. Its overlay is never marked, so a rollout can reset the disk under it.

**Cause.** The new daemons refuse that watcher's protocol, and the package replaced only the preview's watchers.

**Fix.** It replaces each watcher that holds no lock, which is all of the earlier ones.

**Test.** `the_processes_of_an_earlier_version_keep_no_new_ones_from_their_work`.

**Cost.** None is known.
