# restore-failing-after-started-is-lost

Found by a model, as tester connectors. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** A restore fails in its last step, since a site's own hook fails at `started`. The guest never ran, but its saved memory is refused for good.

**Cause.** `started` was taken for proof that the guest runs, but a later hook may still fail.

**Fix.** A `release` with the reason `failed`, whose XML still has the announcement, puts the saved memory back into the head.

**Test.** `libvirt_hook::saves::a_restore_that_a_later_hook_fails_can_be_repeated`. The script of this name needs real libvirt.

**Cost.** None known.
