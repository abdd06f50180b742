# one-disk-waits-for-whole-migration

**Found** by a model that tested the clients.

**How it showed.** After a daemon's restart amid a migration, a disk waited until the migration ended, if the VM had another busy vhost-user device.

**Cause.** The standby waited until the whole log was clear, and all of a VM's back ends share it.

**Fix.** It hangs up once each mark from its takeover has been seen clear. Another back end's marks may never be, so it also marks one of the guest's first pages, and hangs up once that mark has gone twice. Once would not do, since that reading may have been under way.

**Cost.** Beside a busy back end the disk waits for two passes. Disks that draw the same of 16 pages may wait for each other.

**Test.** `a_standby_lets_go_after_two_passes_…` in `crates/vhost`, and the script of this name.
