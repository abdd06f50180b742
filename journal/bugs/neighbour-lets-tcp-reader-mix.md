# neighbour-lets-tcp-reader-mix

**Found** by a model, as tester newvms. A reader over TCP still reconnects into a reset disk's new content with no error, if any other tool on its machine has opened that name first, as `qemu-img info` does.

**Cause.** All readers of one address share one note. The other tool gets the errors that are meant for the first, and its hang-up (`Stage::Departed` in daemon/src/users/mod.rs) removes the note. The first is then new to the daemon.

It also happened if the other tool came before the reset.

**Fix.** No hang-up ends the note of a reader whose process can't be seen. While the name has other content, its machine is refused, with the reason. `disk detach DISK --readers` ends the note, as a detach does for a writer over TCP.

| Other option | Why not |
|---|---|
| Tell a reconnection from a new opening in the handshake | NBD has no field for that |
| Count connections, or ignore those without a read | Any second backup passes for the first |
| Keep the old sockets in a process that outlives the daemon, and wait for their goodbyes | A crash loses them, and TLS hides the goodbye. A client that has met the cut may end, or may come back hours later |
| Forget the note after some time | An idle QEMU may wait for any time |

These were reasoned through, and not built.

**Tests.** The script of this name, and tcp-reader-is-awaited-until-detached.

**Cost.** [dead-tcp-reader-fails-next-backup](dead-tcp-reader-fails-next-backup.md). The outdated reader gets its errors only after its `reconnect-delay`.
