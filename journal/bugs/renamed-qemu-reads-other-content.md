# renamed-qemu-reads-other-content

**Found** by a model, as a tester. A QEMU with `-name vm1,process=vm1` reads a disk that is then reset. After a daemon's orderly restart it reads on in the new content with no error.
That breaks P64.

**Cause.** `reconnects_unasked` (daemon/src/users/process.rs) knows QEMU by the name of its process, which that option changes.

**Fix.** b8b5f29b, which had taken the same bug from the leads: a QEMU is no longer known only by its process's name.

**Cost.** None.

**Test.** The script of this name.
