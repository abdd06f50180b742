# broken-connection-lets-reader-mix

**Found** by a model, as a tester. A QEMU reads a disk over TCP, and the disk is reset. If a firewall then resets its connection, or its host reboots, it reads on in the new content with no error.
That breaks P64.

**Cause.** A connection that the network has broken counts as the reader's own hang-up (`has_departed` in daemon/src/clients/connection.rs), which drops the note of what it had read. A reboot drops it too, since it lies in /run: `REBOOT=1` shows that.

**Fix.** A reader whose connection was reset or has timed out is awaited, and [its note outlives a reboot](rebooted-host-frees-tcp-vms-disk.md).
A plain close at first still ended it: [closing-proxy-lets-reader-mix](closing-proxy-lets-reader-mix.md).

**Test.** The script of this name.

**Cost.** A reader that is killed with replies on their way resets its connection too. After the disk's next reset its machine then needs `disk detach --readers`.

**Left.** By the code, a reader still gets the new content if it is back before its host has seen the break.
