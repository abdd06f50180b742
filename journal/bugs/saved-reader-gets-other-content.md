# saved-reader-gets-other-content

**Found** in the code by a model, as tester newvms, and shown by another. A disk that a VM reads by its plain name is reset, and the VM is then saved. Once restored, its guest reads on in the new content with no error.

**Cause.** The save noted the disk's version at the time of the save, and not the one that the guest had.

**Fix.** The daemon remembers what each VM was last given under each name, beyond the end of its process. The save asks for that. An outdated name gets a version that no restore will find, so the VM can be restored only without that disk.
The versions from the VM's arrival were rejected. They miss a disk that was plugged in later, and would spoil the save of a VM that has opened the disk anew.

**Test.** The script of this name.

**Cost.** The save of a VM with a plain name asks its daemon, and waits up to 2 s for it. If that is silent, the save goes by the disk's present version.
