# hot-plug-skips-auto-reset

Found by a model, as tester managers. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** `blockpool libvirt plug` never makes up for a missed reset. After a host's crash, the next user gets the plugged disk with the last user's
data.

**Cause.** `plug` attached by code of its own, which made up for no reset.

**Fix.** A plug goes through the same function as a boot, unless this run was the disk's last writer.

**Test.** `libvirt_hook::resets::a_plugged_disk_is_reset_unless_this_run_has_written_it`. The script of this name needs real libvirt.

**Cost.** None known.
