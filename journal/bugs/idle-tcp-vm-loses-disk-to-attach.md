# idle-tcp-vm-loses-disk-to-attach

**Found** by a model, as tester guests. After a daemon's restart, an attach without `--force` takes the disk of an idle VM that uses TCP.

**Cause.** A host that awaits a client which it can't see was treated like a silent host.

**Fix.** An attach refuses on that answer. A token that is only presumed to have had a client, after the upgrade, has an answer of its own.

**Test.** The script of this name.

**Cost.** If such a VM has died, its disk needs a detach or `--force`. The protocol is 19.
