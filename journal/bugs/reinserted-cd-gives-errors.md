# reinserted-cd-gives-errors

**Found** by a model, as a tester.

After an orderly restart of the daemon, a CD is ejected, reset to a newer image, and inserted again. Every read of it fails (P112). Since the fix of migrated-reader-gets-other-content, the VM also cannot migrate.

**Cause.** The daemon looks at the stored XML of the VM only when the export is opened again. By then libvirt has probably stored the new medium, as the tray moved, so the eject goes unseen.

**Open.** `known_issues/reinserted-cd-gives-errors` shows it.
