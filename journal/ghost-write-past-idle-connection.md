# A ghost write landed past an idle connection (open behind a shared relay)

**How it showed.** A migration's source and destination were connected to one host, and the source made its first write. It was killed, and started again on a second host, which was paused with the
guest's write in it. The destination then took over, and wrote. The second host woke, took the disk over, and put its older write on top. The simulator found it, as seed 3287 at 939ecf8, when
a developer ran it for another fix.

**Cause.** [One count stands for all of a host's connections](first-write-waits-for-etcd.md), so the idle destination was counted with the source. Its own first write then raised no count, and nothing
told the second host that its write was a ghost (R10).

**Fix.** When a connection that has written ends, those that have yet to write lose their share in earlier counts, and in one that etcd has yet to confirm. Their first writes are counted anew.
The daemon closes the connections that have hung up before it passes a first write on, so the order is right. A reader's end changes nothing, since no guest is started again because of it.

**Test.** `no_ghost_write_lands_on_a_connection_that_was_idle_…` and `no_ghost_write_lands_if_the_writer_hangs_up_…` in `log/tests/corners/ghosts.rs`. `a_reader_that_hangs_up_…` and
`first-write-waits-for-etcd` check that a guest's other connections still need no etcd.

**Cost.** One more swap for such a first write. While etcd is down it waits, like that of any guest that has only read.

## While the first writer stays connected

**Cause.** The first writer may still seem connected: it has migrated away and not yet ended, or it died unseen over TCP or behind a relay. The ghost then landed if its own host also missed its client's hang-up until the takeover was done.

**Fix.** The daemon tells the log which connections are one [client's](paused-relay-overwrites.md), and a count stands only for those of the client that waits for it.

**Test.** `no_ghost_write_lands_on_another_client_…`.

**Cost.** Another process's first write needs a swap of its own, and so waits while etcd is down.

**What is left.** Guests that share a relay pass for one client. The host then sees exactly what it sees of one guest with two connections, whose second must write without etcd (P44). Only etcd can warn the ghost's host, so
no fix keeps both promises. A count for every first write would keep P16, and bring back [the wait for etcd](first-write-waits-for-etcd.md). `no_ghost_write_lands_while_the_first_writer_…` is expected to fail.

**What was tried.** [Each connection of a possible relay was made a client of its own](relayed-ghost-overwrites.md#what-was-tried). The log then gets the case of `no_ghost_write_lands_on_another_client_…`, which passes, though this scene was not
played through the daemon. But with etcd down, a guest with two connections got an error in `first-write-waits-for-etcd` (P44), so it was taken out again. The narrower fix there can't help, since both guests connect before either writes.
