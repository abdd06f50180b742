# Behind a relay, a killed VM's writes land on its restart's

**How it showed.** A VM reached the Unix socket through a relay, by its pinned name. It had 8 MiB of writes in flight while a peer was paused, was killed, and was started again on the same host. The new VM's
acknowledged and flushed write then read back as the dead one's data (P16, P4). `socat UNIX-LISTEN:…,fork` shows it too. The guide warns of relays only for plain names. A tester of the clients found it.

**Cause.** R10 takes every client of the Unix socket to show its hang-up at once (`Transmission::shows_hang_ups`). A relay passes it on only behind the data that it holds, and the host has no room for that.
So `begin_writing` finds a live connection, and leaves it to go on writing. It is [the ghost over TCP](tcp-ghost-overwrites.md) by another way.

**A fix to try.** A connection's first write closes the disk's other connections that have writes open or waiting, unless they are known to be the same client's. A threaded relay has one process for both VMs, so
the process doesn't show that. Closing them all costs a multi-conn client that doesn't reconnect, such as `nbdcopy`, its copy. A narrower rule closes only those that were already out of room before the new
connection's handshake began, since one client opens its connections together. That still misses a relay that is itself paused. Only giving up multi-conn for disks covers all.

**Test.** `known_issues/relayed-ghost-overwrites`. It passes with `CONTROL=1`, without the relay.
