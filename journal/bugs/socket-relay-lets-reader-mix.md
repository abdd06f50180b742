# socket-relay-lets-reader-mix

**Found** by a model, as a tester. A QEMU reads a disk through a relay to the Unix socket, as with `ssh -L`. After a daemon's restart and a reset of the disk, it reads on in the new content with no error.
operations.md says that a reader gets errors after a reset, also if QEMU reconnects (P64).

**Cause.** The host sees only the relay's process, which `reconnects_unasked` in daemon/src/users/process.rs takes for a program that opens the export anew.

**Open.** The script of this name shows it.

| Tried | Result |
|---|---|
| Take every process for one that reconnects | The script passes. But a relay that forks for each connection, as socat does, still gives the mix, since each process is new to the host. And [a program that opens a disk anew then gets errors](reader-reconnects-across-revert.md), which breaks P18. Undone |
| Know QEMU by its handshake | A libnbd program that asks for `base:allocation` sent the same bytes, but for the option of extended headers, which is a matter of versions |

Over TCP the host takes a relay into account, so a tunnel to its TCP port gives no mix.
