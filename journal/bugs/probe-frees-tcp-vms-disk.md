# probe-frees-tcp-vms-disk

**Found** by a model, as a tester. An idle VM writes over TCP, and `qemu-img info` looks at its URI. The VM then passes for gone, so a second start or `disk reset --force` takes its disk, and the reset discards it.
P64 says that a reset spares a disk with a client.

**Cause.** Over TCP all clients of a token share one note. The tool's connection ends the VM's, and its goodbye then drops that note (`Visit::drop` in daemon/src/users/mod.rs).

**Fix.** Once a client of a token has been cut off, a goodbye over TCP may be another program's. So it only makes the client *lost*, and whatever discards content refuses until the token is detached.

**Test.** The script of this name.

**Cost.** A VM over TCP that has outlived a cut and has then stopped in order needs its detach before a forced reset or delete.

**Left.** A start goes ahead for a lost client: [attach-takes-disk-over-broken-connection](attach-takes-disk-over-broken-connection.md).
