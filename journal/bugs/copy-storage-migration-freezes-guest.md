# copy-storage-migration-freezes-guest

Found by a model, as tester managers. [The design](../libvirt-facts.md) has the options that were weighed.

**How it showed.** Migrating a busy VM with `--copy-storage-all` hangs, and freezes the guest on the source. `virsh domjobabort` doesn't end it.

**Cause.** libvirt copied the disk onto itself. That write waited for the handover, and the handover for the copy.

**Fix.** The watcher detaches the incoming tokens if a write has waited while libvirt answered 20 times that the VM is still arriving. The migration fails, and
the system's log names `--migrate-disks`.

The detach alone passed the script once, and then hung in five runs of five on a busier machine. The daemon hangs up on a client whose token ends in the middle
of a write, and QEMU then waits 600 s to reconnect. So the watcher also destroys the destination's copy.

**Test.** `libvirt_hook::migrations::a_write_that_blocks_a_migration_ends_it`. The script of this name needs real libvirt.

**Cost.** Such a guest stands still until that copy has ended. During any migration the watcher asks its own daemon for its status up to ten times a second.
