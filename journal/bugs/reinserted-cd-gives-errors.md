# reinserted-cd-gives-errors

**Found** by a model, as a tester.

After an orderly restart of the daemon, a CD is ejected, reset to a newer image, and inserted again. Every read of it fails (P112). Since the fix of migrated-reader-gets-other-content, the VM also cannot migrate.

**Cause.** The daemon looked for the export's name in the VM's stored XML, and only when the export was opened again. By then libvirt has stored the new medium, which has the same name.

**Fix.** libvirt gives each medium a block node with a new name. A daemon reads its awaited readers' nodes when it starts, and a reader has gone once the XML has none of those.

**Not chosen.** Looking at the XML every second. It would miss a quick change.

**Test.** The script of this name.

**Cost.** A daemon's start reads the XML of each VM that has a disk or image by its plain name.

**Left.** If the running daemon has itself cut the CD's connection, as it does with a client that stalls, only the name is known. A second eject then ends the errors.
