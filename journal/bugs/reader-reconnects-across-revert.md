# reader-reconnects-across-revert

**Found** by a model, as tester newcore. A disk is reverted under a QEMU that reads it, and the reader's daemon is restarted. QEMU reconnects, and reads on from the other content with no error.
The model that fixed it showed the same for a reset, for a disk's name that is used again, and for a snapshot's name that Proxmox gives again (readers-reconnect-to-other-content).

**Cause.** Only the connection knew which content its client had been given. The client's note outlives the daemon, and lacked that.

**Fix.** The note names the content: the disk with its `content_since`, or the snapshot's position. A reader whose connection a daemon has ended, and whose name now means other content, gets its old size and only errors.
Its own hang-up ends that. Refusing the handshake would have locked a long-lived program out for good, since NBD doesn't tell a reconnection from a new opening.

The first fix did that to every program, and the outside checker then got errors when it opened its disks anew after a reopen (P18). It now holds for the clients that reconnect unasked: QEMU, nbd-client, nbdkit, and any that the host can't see.
Other programs are told of a lost connection, and decide for themselves.

Over TCP a reader is known only by its machine's address. So another reader of that name from that machine can get the errors in its place. And the notes end with the host's boot, which such a reader may outlive.

**Tests.** The two scripts.

**Cost.** Such a client that lost its connection, and opens the name anew after such a change, gets errors once. A note has one more field, and older notes open without it. The time is not measured.

The script readers-reconnect-to-other-content covers the same mistake elsewhere.
