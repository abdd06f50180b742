# A killed migration destination's write landed on the resumed source's (partly open)

**How it showed.** A destination's first write, of 8 MiB, waited for etcd. It was killed, and the source was resumed, wrote and flushed. Once etcd answered, the destination's host took the disk over for
its dead client, and wrote over that. A tester of the clients found it.

**Cause.** A connection that waited for room was never ended, although its hang-up had been seen, since what it had sent might end in a goodbye. Only a first write on the same host closed it. The source had
been counted long before, so the record didn't show its later writes (R10).

**Fix.** What a client has left behind is read to its end at once, and none of it is taken meanwhile. Unless it holds a goodbye, the connection is closed, which drops its unnumbered writes. While a disk has
several connections on a host, each is also checked for a hang-up before its requests are taken, since a host that was paused reads its sockets in any order.

**Test.** `dead-destination-writes-late`, and in `daemon/clients/tests.rs`, `what_a_dead_client_has_left_unread_…` and `writes_that_wait_for_room_…`.

**Cost.** One `poll` for each read of a socket whose disk has had several connections.

**What is left.** Over TCP the hang-up may not arrive, and the destination's host then can't tell this from a migration that succeeds: in both, the source has written since the destination's handshake, and is
still connected. `dead-tcp-destination-writes-late` is expected to fail. No fix was tried. Closing the connection once it is counted, so that a live client sends its write again, needs a second count with
the same gap, and fails clients that don't reconnect. What may work is a sign of life after the count, such as the acknowledgement of a reply's first byte that is sent early. A relay would defeat that.
