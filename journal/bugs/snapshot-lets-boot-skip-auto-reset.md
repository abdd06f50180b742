# snapshot-lets-boot-skip-auto-reset

**Found** by a model, as tester newvms. A crashed desktop that is booted by `virsh create` from a dump of its XML keeps the last user's data, if one of libvirt's snapshots has that dump's stamp. A snapshot of another, local disk is enough.

**Cause.** `prepare` (libvirt/arrival.rs) takes `has_live_xml && is_snapshots` for a revert. `has_snapshot_with` accepts any snapshot, also one that has no memory and leaves this disk out, and nothing checks later that QEMU has loaded one.

**Open.** The script of this name shows it.
