# resignations-fill-array

**Found** by a model, as a tester. A disk has an incoming token, from a long migration or a manager that has died. Its owner loses its path, and its guest keeps overwriting 8 MiB.
Within a minute that disk of 16 MiB has filled an array of 128 MiB to the last byte, and it stays full when the path is back. Meanwhile cached reads wait for up to 20 s, and the guest's connection is sometimes closed.
Before [lost-path-pins-vm-with-full-buffers](lost-path-pins-vm-with-full-buffers.md) was fixed the array held 7 MiB. This breaks P29 and P37.

**Cause.** The owner resigns whenever its buffers are full, with no limit. Each time the peer writes a rescue on top of the last, and the owner takes the disk back. Nobody cleans in between, and rescues take the cleaner's reserve too.

**Fix.** Resigning for a migration was undone, so [lost-path-pins-vm-with-full-buffers](lost-path-pins-vm-with-full-buffers.md) is open again. The script of this name shows it.
