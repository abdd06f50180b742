# Behind a relay, a killed VM's writes landed on its restart's (open if both use one relay, and it is slow)

**How it showed.** A VM reached the Unix socket through a relay, by its pinned name. It had 8 MiB of writes in flight while a peer was paused, was killed, and was started again on the same host. The new VM's
acknowledged and flushed write then read back as the dead one's data (P16, P4). `socat UNIX-LISTEN:…,fork` shows it too. The guide warns of relays only for plain names. A tester of the clients found it.

**Cause.** R10 takes every client of the Unix socket to show its hang-up at once (`Transmission::shows_hang_ups`). A relay passes it on only behind the data that it holds, and the host has no room for that.
So `begin_writing` finds a live connection, and leaves it to go on writing. It is [the ghost over TCP](tcp-ghost-overwrites.md) by another way.

**Fix** (R10). A connection is *behind* while its writes wait for room, and for 1 s after. A first write waits for each connection of its disk that was behind when the new one came, until that has hung up, is no longer behind,
or has written 16 MiB more. A relay is taken to hold less than that, so such a client is alive. They are [now chosen at the first write](relay-overwrites-earlier-connection.md).

Closing the older connection was rejected. It would cut off a live client that opens its connections one by one, and a threaded relay has one process for both VMs, so the process doesn't tell them apart.

**Test.** `regressions/clients/relayed-ghost-overwrites`, and `a_first_write_waits_only_for_…` in `daemon/clients/tests.rs`.

**Cost.** A connection that comes while another of its disk is behind waits with its first write: for 1 s if that one falls idle, or else for as long as 16 MiB take to write.

## What is left

The host doesn't know that a relay holds writes if the relay is paused or slow, if the host has not yet read far enough to run out of room, or if they lie behind reads that wait. It can also hold more than 16 MiB.
That [no longer matters](paused-relay-overwrites.md) unless the successor passes for the same client. `regressions/clients/shared-relay-overwrites` is expected to fail.

No fix can keep both P16 and P17 there. Take one process with connections A and B. A writes, then B writes and is answered, and then A writes the same block.

- If the process is a guest with two connections, A's second write is the latest. It must be carried out (P17, P4).
- If it is a relay that has held that write since its client died, and B is the restart, it must not be (P16).

The host gets the same bytes from the same process at the same times. A server can't ask an NBD client anything, and the relay reads whatever it is sent. So the host does the same in both cases.
It could close A in both, as over TCP. But a guest that spreads its writes over its connections would then lose one at each turn, which ends multi-conn for disks. A relay's forks look like the jobs of fio in the same way.

The proof takes the host to know nothing of the process. It now [knows some programs to be no relays](second-program-closes-the-first.md), but the proof still holds for all others.

## What was tried

Two fixes were built, and taken out again. With each, `shared-relay-overwrites` passed. Both changed which connections `Clients::add` takes for one client's.

**Multi-conn only for known programs.** No other process was offered it, and each of its connections was a client of its own. That also stopped a held write that was the dead VM's first.
But a program such as libnbd's Python shell then loses a connection as soon as it writes through two:

| Test | How it failed | Promise |
|---|---|---|
| `nbd_features::many_requests_in_flight_on_several_connections_…` | A connection was closed amid its writes | P17, P18 |
| `nbd_features::every_host_lists_every_export_with_its_features` | `nbdinfo` was not offered multi-conn | P17 |
| `first-write-waits-for-etcd`, `newcomer-stops-second-connection` | With etcd down, a write of a guest with two connections got ENOTCONN | P18, P44 |
| `first-write-cuts-off-shutdown` | 160 KiB that were sent before `nbd_shutdown` were missing | R10 |
| `relay-overwrites-earlier-connection`, `twice-restarted-relay-overwrites`, `relay-behind-goodbye-overwrites` | A connection was closed, so they couldn't set their scenes | |

Those clients don't look at the flag, and one that does would keep to one connection. So this fix is sound, but only by withdrawing P17's several connections from all but a few programs.
The tests of `nbdcopy` and `fio`, and the scripts of programs that write side by side, still passed.

**A client of its own only for a connection that comes after a write.** Multi-conn stayed on offer, and connections that were opened before their process's first write stayed one client. The first five tests of the table passed,
and so did `relay-overwrites-earlier-connection`. The last two failed as before. It is worse than the first fix in two ways:

- It cures only the script. Without the old VM's first `pwrite`, so that the relay holds its first write, all 4,096 bytes were overwritten again.
- It closes a client that keeps to the flags. One that wrote, opened a second connection, wrote there and then wrote through the first got ECONNRESET (P17, P18).

No fix is left to try that keeps both promises. What remains is the choice between them, and the first fix is the way to choose P16.
