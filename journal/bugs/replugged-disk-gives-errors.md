# replugged-disk-gives-errors

**Found** by a model, as tester newvms. After a daemon's orderly restart, a read-only disk is unplugged from its VM, reset to a newer image, and plugged in again. Every read of it fails, until it is unplugged once more.

**Cause.** QEMU closes the idle disk without connecting again, so the daemon sees no hang-up. `outdated_reading` (daemon/src/users/mod.rs) takes the new open for a reconnect. `Users::plug` would end the note, but nothing calls it for a plain name.

**Open.** The script of this name shows it.
