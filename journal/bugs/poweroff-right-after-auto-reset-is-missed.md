# poweroff-right-after-auto-reset-is-missed

**Found** by a model, as what [an earlier fix](late-auto-reset-misses-poweroffs.md) has left. Auto-reset is switched on for a running VM with `<on_poweroff>restart</on_poweroff>`, which powers off within 3 s.
The guest boots again from the last user's data (P75). The next poweroff resets the disk.

**Cause.** `disk auto-reset` returns before the VM's watcher has asked for the switch and taken that setting back.

**Open.** The script of this name shows it.

**Tried.** The watcher was made to end such a VM at libvirt's event of a shutdown. The script still failed, also with a virsh that is not slow: with that setting libvirt 11.3 tells only of a reboot, which must keep the disk.
These were only weighed:

| Option | Why not |
|---|---|
| Ask more often, or watch etcd | It only shortens the time |
| Take the setting from every VM | VMs without auto-reset would no longer restart |
| Have the command wait for the watcher | It would close the gap. The command runs on any machine, so each such watcher needs a key in etcd, and the command a rule for one that is dead |
