# late-auto-reset-misses-poweroffs

**Found** by a model, as a tester. Auto-reset is switched on for a running VM that has `<on_poweroff>restart</on_poweroff>`. No shutdown then resets its disk, and each user gets the last one's data.
That breaks P75.

**Cause.** The watcher remembers for good that the disk had no auto-reset (`persistent` in libvirt/watch.rs), and looks only after an event of libvirt. `disk auto-reset` causes none.

**Fix.** The watcher of a VM with that setting asks every 3 s, and no longer remembers the answer.

**Test.** The script of this name, and `a_vm_that_gets_auto_reset_while_it_runs_is_not_left_to_restart_at_its_poweroff`.

**Cost.** Each such VM connects to etcd every 3 s. A poweroff within that time of the switch [still counts as a reboot](poweroff-right-after-auto-reset-is-missed.md).
