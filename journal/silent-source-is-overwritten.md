# A dead destination's write lands if the source's host answers neither time (open)

**How it shows.** The source's host is paused during the handshake of a destination behind a TCP relay. It wakes, the destination is killed in its first write, and the resumed source writes and flushes. That host then crashes,
and the dead write replaces the source's. No partition is needed. Found by a tester of [the tally](dead-destination-writes-late.md#what-is-left), whose author had named the hole.

**Promise.** P16.

**Cause.** Silence twice passes for a host that has been dead all along.

**An attempt.** After silence, the handshake sent an empty write of its own, and ended only when this host had been counted and served the disk. The old host can then take no write without a new count, which closes the destination.
`live-tcp-destination-goes-on` passed, so a plain failover still works. But this bug's test could no longer run: the source's next write after the pause failed, although the destination had only connected.
So any TCP client, even a reader, would take the disk from a VM whose host is silent for 10 s, and cost it its connection. Such a handshake would also wait for etcd and for the whole takeover, and is ended after 60 s. It was not kept, since none of that had been tested under faults.

A takeover without the count would not do: the source's connection stays counted, and its host takes the disk back.

**Fixes to try.** Finish that attempt, with a test whose source reconnects. Or go on asking from the handshake until the first write, and close the connection at any answer. That leaves only a host that is unheard for all the time that it serves the source.

**Test.** `regressions/clients/silent-source-is-overwritten` is expected to fail. Its first form couldn't set its scene in one run of five: a peer took the disk as the source's host woke, and the source's last write
then waited for the paused etcd, as it must. It now waits until that host has the disk again.
