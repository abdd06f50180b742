# interrupted-restore-is-used-up

**Found** by a model, as tester guests. A host crashes at the end of a restore, before the guest has run. The save is then refused for good.

**Cause.** `started` (libvirt/arrival.rs) uses the save up, and only that host's `release` can give it back.

**Open.** The script of this name shows it.
