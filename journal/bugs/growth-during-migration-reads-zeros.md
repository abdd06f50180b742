# growth-during-migration-reads-zeros

Found by a model, as tester connectors. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** A disk that holds a qcow2 overlay is grown with `--reconnect` while its VM migrates. On the destination the guest reads zeros, with no error,
for data that it has flushed.

**Cause.** The destination's QEMU keeps the size of its handshake, and answers reads beyond it with zeros.

**Fix.** The command and the host refuse a growth while the disk has an incoming token.

**Test.** `libvirt_hook::migrations::a_disk_does_not_grow_during_a_migration`. The script of this name needs real libvirt.

**Cost.** A growth must wait for the migration.
