# resumed-restore-stays-unstarted

**Found** by a model, as tester guests. libvirtd dies near the end of a restore, and the paused VM is later resumed. The old save can then be restored on the changed disk, and the next one can't.

**Cause.** Only the call `started` ended a token's reservation, and without it every end counted as that of a guest that had never run.

**Fix.** The watcher ends the reservation as soon as it sees the guest run. So does a save, a migration or a shutdown. Doing it when libvirt reconnects would have spoilt the save of a VM that libvirt then kills.

**Test.** The script of this name, and `a_guest_that_runs_without_the_call_of_started_outdates_its_save`.

**Cost.** None is known.
