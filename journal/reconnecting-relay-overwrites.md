# A relay that reconnects repeats a dead destination's write (open)

**How it shows.** A destination reaches its host over TCP through `qemu-nbd`, with `reconnect-delay`. It is killed while its first write waits for etcd, and the resumed source writes and flushes. The host closes the relay's
connection, but the relay reconnects and sends the write again, which replaces the source's. Found by a tester of [the tally](dead-destination-writes-late.md).

**Promise.** P16.

**Cause.** Closing a connection drops its writes only if nobody repeats them for a dead client. `qemu-nbd` finishes the requests of a client that has gone.

**Why the host can't fix it.** Take two runs. In one, the source writes after the destination's handshake, and the destination lives: that is every live migration. In the other, the destination has died, and the source has been resumed.
In both, `qemu-nbd` sends the write, is closed, reconnects and sends it again. If the source's write comes just before the first of these, both hosts get the same bytes in the same order. The write must succeed in the first run (P18), and
must not in the second. NBD has no request that a server can make of the client behind a relay.

The host could tell them apart only if the source's write came after the destination's had arrived, as it does in the test. Even then it could only refuse the repeat, and over TCP nothing says that a new connection is that relay's and not a new VM's.

[The operator's guide](../docs/README.md) says not to let a relay reconnect.

**Test.** `regressions/clients/reconnecting-relay-overwrites` is expected to fail.
