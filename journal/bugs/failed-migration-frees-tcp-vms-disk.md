# failed-migration-frees-tcp-vms-disk

**Found** by a model, as a tester. A VM over TCP is idle since its daemon's restart, and a migration to another machine that uses the same host fails. The source then passes for gone, and `disk reset --force` discards its disk.
P64 says that a reset spares a disk with a client.

**Cause.** `State::enter` in daemon/src/users/mod.rs takes a disk's tokens on one host to follow each other, so the incoming token's handshake drops the note of the current one.

**Fix.** A handshake drops only the notes of tokens that the disk's head no longer has.

**Test.** The script of this name.

**Cost.** None.
