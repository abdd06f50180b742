# snapshot-lets-boot-skip-auto-reset

**Found** by a model, as tester newvms. A crashed desktop that is booted by `virsh create` from a dump of its XML keeps the last user's data, if one of libvirt's snapshots has that dump's stamp. A snapshot of another, local disk is enough.

**Cause.** `prepare` (libvirt/arrival.rs) takes `has_live_xml && is_snapshots` for a revert. `has_snapshot_with` accepts any snapshot, also one that has no memory and leaves this disk out, and nothing checks later that QEMU has loaded one.

**Fix.** Only an internal snapshot counts, since libvirt reverts a VM with a network disk to no other. [A boot from an internal one's XML](internal-snapshot-lets-boot-skip-auto-reset.md) is caught at `started`.

**Test.** The script of this name, and `a_boot_from_the_xml_of_a_snapshot_does_not_pass_for_a_revert`.

**Cost.** None is known.
