# vm-started-on-full-run-is-forgotten

**Found** by a model that tested the reports and guards. /run was full when a VM started. After a later restart of the daemon, `disk reset --force` discarded that running VM's writes.

**Cause.** The client was let in although its note could not be written, and nothing tried again.

**Fix.** A note that /run refuses goes to a spare folder under /var/lib, which the next daemon reads too. One that neither takes is tried again twice a second. Trying again alone would not do, since /run may still be full when the daemon stops. Refusing the VM would turn a full /run into an outage.

**Test.** The script of this name.

**Cost.** None while /run has room. If both folders refuse the note until the daemon stops, the VM is still forgotten.
