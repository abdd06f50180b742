# renamed-qemu-gets-other-content

**Found** by a model that read the code, and shown by two others, one of them as a tester. A QEMU that was started with `-name process=` reconnected into a reset disk's new content with no error. libvirt's `set_process_name` gives that option.

**Cause.** The daemon knew a QEMU only by the name of its process.

**Fix.** It also knows one by the options that give it disks or a monitor. The daemon may not look at another user's executable. Failing every program was [tried before](reader-reconnects-across-revert.md).

**Test.** The script of this name.

**Cost.** None is known.
