# refused-start-wipes-idle-disk

Found by a model, as tester managers. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** After a daemon's orderly restart, starting a running desktop a second time is refused, but has already reset its idle auto-reset disk.

**Cause.** `prepare` reset and attached each disk on its own, and took a disk with no connection for one whose VM had died.

**Fix.** `prepare` asks of every disk whether a process holds it, before it changes any.

**Test.** `libvirt_hook::resets::a_start_that_is_refused_or_fails_costs_no_disk_its_content`. The script of this name needs real libvirt.

**Cost.** A start on a silent host's disk waits one second more.
