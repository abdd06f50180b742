# Over TCP, a killed VM's writes landed on its restart's

**How it showed.** A VM used `host.nbd_listen`, and had more writes in flight than its connection's share while a peer was paused. It was killed, and started again on the same host. The new VM's
acknowledged write then read back as the dead one's data. A tester of the clients and a tester of the core each found it.

**Cause.** A first write closed only those connections to its disk that had hung up (R10). Over TCP the FIN waits behind data that the host has no room for, and a machine that dies sends none.

**Fix.** Nothing shows that a TCP client is still alive: NBD has no probe, and the kernel answers keep-alives for a dead process that has unsent data. So a TCP connection is treated like another host. Once another
connection of its disk has begun to write, it is closed if it has open writes, or else at its next write. It can still read. Its own first write makes the others' next writes count as first ones, so
a migration's source that is resumed on the same host drops it too. ([It now has to reconnect for that.](paused-relay-overwrites.md)) The second connection of one client can't be told from a successor, so disks no longer offer `CAN_MULTI_CONN` over TCP.

**Test.** `killed-tcp-client-writes-late` and `tcp-ghost-overwrites`. In `daemon/clients/tests.rs`, `a_tcp_client_that_may_have_died_unseen_…` sends no hang-up at all.

**Cost.** Over TCP a client writes to a disk through one connection. Images, and the Unix socket, still take several. A tester of the fix saw fio with two jobs fail there, and two writers that
reconnect close each other 6,740 times: they took 39 s and not 1, and their data was right. Two that write without pause got 86 writes done in 10 s, and 13 once first writes waited for a sign of life.
So a first write over TCP now waits for the open writes of a connection that began to write less than 250 ms ago. They then got 1,078 done.

[A destination over TCP that dies before it is counted](dead-destination-writes-late.md#over-tcp) needed a fix of its own.
