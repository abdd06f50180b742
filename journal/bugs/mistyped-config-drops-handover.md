# mistyped-config-drops-handover

Found by a model, as tester connectors. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** A VM is migrated off a host whose blockpool.toml has a typing mistake. The migration succeeds, but the handover is neither made nor repeated.
The guest's writes hang, even after the file is mended.

**Cause.** The hook needed the configuration to find its ledger, so the step was never noted.

**Fix.** `release` finds the ledger by the socket in the VM's XML. `retry` waits until the file can be read.

**Test.** `libvirt_hook::migrations::a_handover_waits_until_the_configuration_is_mended`. The script of this name needs real libvirt.

**Cost.** None known.
