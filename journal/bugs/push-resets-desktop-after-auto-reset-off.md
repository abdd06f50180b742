# push-resets-desktop-after-auto-reset-off

**Found** by a model that tested the operator's tools. `disk auto-reset NAME off` returned while a push ran, and the desktop still had its data. The push then reset it.

**Cause.** The permission named only the head's `attachments_since`, which no switch changed.

**Fix.** The epoch that switches auto-reset off now raises `attachments_since`. So a host refuses every reset that was judged before, whether it comes from a push, a rollout or the hook. Naming the switches in the command would have needed a new message. Naming the epoch would have made each failover and close void a reset.

**Test.** The script of this name, and `a_late_reset_spares_a_disk_whose_auto_reset_has_been_switched_off_since` in virtual time.

**Cost.** None in speed, and no format changes. A host of 0.4.0 that carries the switch out doesn't raise the number, so the gap stays until the hosts are upgraded.
