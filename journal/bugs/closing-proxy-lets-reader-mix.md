# closing-proxy-lets-reader-mix

**Found** by a model, as a tester. A QEMU reads a disk over TCP through a proxy, which closes the idle connection in order. After a reset of the disk QEMU reconnects, and reads on in the new content with no error.
operations.md says that a reader gets errors after a reset, also if QEMU reconnects (P64).

**Cause.** A reader's connection over TCP that ends with no goodbye, but without an error, is `Stage::Closed`, which drops its note (daemon/src/users/mod.rs).

**Fix.** Only a goodbye ends that note. A snapshot's reader is spared, since no later snapshot gets its name unless the operator says so (R33), and each night's backup would leave a note.

**Test.** The script of this name.

**Cost.** A tool that reads a disk over TCP and ends with no goodbye now counts as cut off, which widens [dead-tcp-reader-fails-next-backup](dead-tcp-reader-fails-next-backup.md). The host can't tell it from the proxy.
