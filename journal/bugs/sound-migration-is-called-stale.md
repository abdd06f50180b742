# sound-migration-is-called-stale

**Found** by a model that tested the latest fixes. No release has it.

**How it showed.** After a vhost-user VM had migrated, the source's daemon was restarted, and then killed with its standby. The handover was refused, as if the destination's memory were stale.

**Cause.** QEMU 10 sends a new log when it connects again for a VM that has left. [Every log that was lost](migration-outruns-killed-standby.md) counted.

**Fix.** The file of a new device's log notes when the first request ends under it, before the guest can see that. A log that is lost earlier has nothing to tell, since the destination repeats every request that is still open. The file of an earlier lost log stays, as before.

A first try excused every device's unused log. An idle guest's migration was then no longer cancelled, which `libvirt/migration-is-cancelled-after-killed-standby` requires.

**What is left.** A model that tested the fix found that it still happens if the orderly restart comes just before the migration's end. The departed VM's open request then ends under the new log, which so counts. That is the known issue `restart-before-migrations-end-looks-stale`. No fix has been tried.

**Cost.** One truncation for each log.

**Test.** The script of this name, and in CI `a_new_devices_log_is_no_loss_…`.
