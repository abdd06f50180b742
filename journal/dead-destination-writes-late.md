# A killed migration destination's write landed on the resumed source's (open behind a relay at the Unix socket)

**How it showed.** A destination's first write, of 8 MiB, waited for etcd. It was killed, and the source was resumed, wrote and flushed. Once etcd answered, the destination's host took the disk over for
its dead client, and wrote over that. A tester of the clients found it.

**Cause.** A connection that waited for room was never ended, although its hang-up had been seen, since what it had sent might end in a goodbye. Only a first write on the same host closed it. The source had
been counted long before, so the record didn't show its later writes (R10).

**Fix.** What a client has left behind is read to its end at once, and none of it is taken meanwhile. Unless it holds a goodbye, the connection is closed, which drops its unnumbered writes. While a disk has
several connections on a host, each is also checked for a hang-up before its requests are taken, since a host that was paused reads its sockets in any order.

**Test.** `dead-destination-writes-late`, and in `daemon/clients/tests.rs`, `what_a_dead_client_has_left_unread_…` and `writes_that_wait_for_room_…`.

**Cost.** One `poll` for each read of a socket whose disk has had several connections.

## Over TCP

**Cause.** The hang-up may not arrive: a FIN waits behind data that the host has no room for, and a machine that dies sends none. The destination's host then couldn't tell this from a migration that succeeds.
In both, the source has written since the destination's handshake, and is still connected.

**Fix** (R10). The host holds a TCP connection's first writes [if another client could overtake them](first-write-before-a-close-is-lost.md), and sends an empty write in their place. Its answer means that the connection is counted, and that no earlier owner can commit a write. The count alone
would not do, since the source's host goes on committing until its peers are sealed. The writes are released when the client's kernel acknowledges a byte that was sent after that. If no reply is on its way, the host sends
the first two bytes of the next one, which are always the same. A source is resumed only after the destination's death, so its writes come after the count, and close the destination.

| The client | Its kernel | Its writes |
|---|---|---|
| Runs, or is paused | Acknowledges | Go on |
| Was killed, even with unsent data | Answers new data with a reset. It does answer keep-alives, so those are no use | Are dropped |
| Has lost its machine or its network | Is silent | Wait, until TCP gives up or another writer comes |
| Has a full receive window | Acknowledges once the client reads | Wait until then, or [for 10 s](blocking-client-waits-for-ever.md) if more are behind them |
| Has said goodbye | | Go on, [unless another client could overtake them](goodbye-write-lands-late.md) |

An urgent byte was rejected. It would leave NBD's stream alone,
but a middlebox that clears the flag would put it there.

**Test.** `dead-tcp-destination-writes-late` and `dead-tcp-destination-sends-no-fin`. `first-writes-over-tcp` has QEMU and libnbd, with TLS and without.

**Cost.** One round trip to the client for a TCP connection's first write. The two bytes go in two segments, since Linux delays the acknowledgement of one. A client that doesn't read them meanwhile may still take a delayed
acknowledgement's 40 to 200 ms. With structured replies, the reply that they begin is a structured one, even for a write.

## Behind a relay

**Cause.** A relay's kernel acknowledges for a dead client. The host drops the writes if the relay's hang-up has arrived by then, but that too can be stuck behind data. NBD has no request that a server can
make of a client, so until it hangs up, such a relay sends exactly what it would for a live client. So the host must treat a live destination behind a relay, or one that may be, as it treats the dead one.

**An attempt.** A relay that only passes bytes on can't reconnect for a dead client and send the write again, though [`qemu-nbd` can](reconnecting-relay-overwrites.md). So a TCP connection whose handshake named another host was closed once it had been counted. Its next handshake follows that count, so
the source can then write only by a later count, which closes the destination. That cured `relayed-destination-writes-late`. But it fails the first write of every client over TCP that doesn't reconnect, such as qemu-img, whenever the disk
was last written elsewhere, and `first-writes-over-tcp` failed. It was undone. For a relay at the Unix socket it would have to close every client after every move.

**A second attempt, as a prototype.** A TCP connection was closed at the answer to its empty write, but only if the disk had been written since its handshake. A file that all of a lab's daemons shared
stood in for the owner's latest version. That cured `relayed-destination-writes-late`, and the 13 other scripts that were run, all over TCP, ended as they do without it, `first-writes-over-tcp` among them. It was not kept, since real hosts share no such file.

**Fix** (R10). The same without the file. [Outside a takeover](handshake-amid-takeover.md), only the host that the record names as last counted can take writes without a new count. It keeps a tally of its clients' writes to each disk, and `AskWriteCount` asks for that:
once before a TCP handshake ends, since the client may write and die at any time after that, and again when the empty write has been answered. Unless the two outcomes are equal, the connection is closed.

| At the handshake | After the empty write | The connection |
|---|---|---|
| A tally | The same | Goes on |
| A tally | Another, or silence | Is closed |
| Silence | A tally | Is closed: the host was paused or cut off, and may have served the source since |
| Silence | Silence | Goes on, as after a failover |

A tally was chosen over the owner's latest version, which a takeover would have had to find in a sealed log, a saved one or the chain. Asking only afterwards, for the age of the last write, was rejected: a slow answer
would close a client that connects just after another has ended.

**Test.** `relayed-destination-writes-late`, `live-tcp-destination-goes-on`, and `a_first_write_over_tcp_goes_on_only_if_…` in `daemon/clients/tests.rs`.

**Cost.** Two new messages between hosts. A live migration over TCP costs a reconnect, and a client that can't reconnect fails its first write if another host has taken a write or ended since its handshake.
A TCP handshake, and the first write, each wait for a round trip to the last writer's host: up to 10 s if that is silent, and 0.6 s if it is known to be dead. Other first writes to that disk on the host wait for the handshake. A host keeps a number for each disk that it has written since its start.

## What is left

Over TCP, a source's host that goes on serving it, and that the destination's host can't hear at either time, passes for a dead one. To close the connection then too would fail the first write after every failover
for a client that doesn't reconnect. That has [its own page](silent-source-is-overwritten.md), and so have [a relay that reconnects](reconnecting-relay-overwrites.md) and [a source on the same host](relayed-destination-on-one-host.md).

**At the Unix socket no fix spares a live client.** In `only_a_write_moves_a_disk_that_is_in_use`, a destination connects, the source writes, and the destination's first write must succeed on that connection. A relay
that holds a dead destination's write sends the same bytes, in the same order with the source's. The host can only close both or serve both, so a fix there would fail every client that is migrated and doesn't reconnect.

**An attempt at a part.** At the Unix socket, the first write of a client that may be a relay was held if another host had been counted last. That host was asked for its tally when the write arrived, and again after the count,
and the connection was closed if the two differed. This cured `unix-relayed-destination-writes-late`, whose write waits for etcd. But it failed the first write of a live VM after a failover, if the old VM still ran, or its own relay passed
its last write on meanwhile. The tallies are then the same as in the bug, and so are the new connection's bytes up to the hang-up. So no tally can decide this.

**Another attempt at a part.** A changed tally only made the host read the socket ahead, into half of its write budget and for up to 1 s, to find the relay's hang-up. That cured the script's scene on hosts with 4 GiB, but not with its 256 MiB,
nor for a write that is still in the relay. A tester then found three new bugs, all on real processes:

- What had been read ahead counted as a sign of life. A killed VM's writes then landed on its restart's flushed ones, behind a shared relay that was not even paused.
- A live client with no relay lost its unanswered writes before a goodbye, since the stream's end was met before the goodbye was looked for.
- So did one with a send buffer of 2 MiB, whose last bytes outgrew the room that was left for them.

Each seemed to have a small cure, and none was built. The attempt was left out, since it did more harm than it removed, and changed every VM's first write after a move.

`unix-relayed-destination-writes-late` is expected to fail.
