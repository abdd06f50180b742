# A running VM reached the next disk of its name

**How it showed.** After its daemon's restart a quiet VM was no client, so its disk was deleted. At its next request it reconnected, and read and wrote another guest's new disk of that name.

**Cause.** QEMU reconnects by name, and a disk's name was free as soon as the disk was gone.

**Fix.** The swap that removes a disk records its name in etcd, and the command leaves an empty file on the array for the case that etcd is lost. The name then needs `--reuse-name` (R33).
Writing the memory when the disk is made, as for images, was rejected: a repeated `disk create` would be refused its own name. Pinned names alone protect only those who use them.

**Test.** The three tests of `disk_names`. Tests that give a name out again now say `--reuse-name`, and check what they did before.

**Cost.** Whoever recreates desktops under the same names must add the option. Each removed name keeps a key and an empty file. A removal takes one more read of etcd and a flushed file more, and making a disk or an image one more read of etcd and one listing.

**What is left.** Names that were removed before this change are not known. An adoption after a release and some restores need no option, and have [another guard](running-vm-gets-adopted-file.md).
