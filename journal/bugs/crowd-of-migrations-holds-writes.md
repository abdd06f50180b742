# crowd-of-migrations-holds-writes

**Found** by a model, as a tester. Over 20 VMs migrate at once within a second or two of their start or arrival. Their watchers take up all of libvirt's threads, so the migrations stand still for 30 s, and the writes of guests that have switched wait as long.
P174 says that a migration holds writes for about 0.3 s.

**Cause.** A new watcher's `catch_up` (libvirt/watch.rs) sees the migration's job and restamps. That call waits for the migration on one of the 20 threads that libvirt needs to finish it.

**Fix.** The watcher waits for the end of that migration by itself, and only then sends the stamp.

**Test.** The script of this name, and `a_new_watcher_sends_no_stamp_that_would_wait_for_a_migration`.

**Cost.** If that migration fails, the new stamp comes up to a second later.
