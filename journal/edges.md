# The daemon's edges: floods, long reads and twins

All of these are in 11034a3. The options that lost were reasoned about, and not built.

## Abusive connections

**The problem.** The budgets counted requests' data, and each connection could hold a read piece, a write piece, 132 KiB of
unread bytes and 4,096 replies on top. 3,000 abusive connections (`floods.rs`) took a 64 MiB daemon of 5d7203d to 523 MiB.

- *Fewer connections.* At up to a megabyte each, such a host could afford a few dozen, and whoever came first would have them.
- *A hard limit on the sum.* Clients that never take their replies would fill it, and everyone else would wait for them.
- *Only closing stalled clients.* A flood takes its memory in less time than a fair timeout.
- **Shrink each connection's floor when the sum is too high,** to one block and a few requests. Nobody waits for anyone else,
  so nobody is locked out. Closing stalled clients after 5 s then only has to restore speed. The number of connections still
  has a limit, at which the export with the most gives way.

The same flood now peaks at 80 MiB, and at 100 to 102 MiB if the cache was full before. An abuser who uses a guest's own export can
still have that guest's connection closed at the limit; whoever can open the socket is [trusted](../docs/security.md) with
the disk anyway.

The metrics port had no limit at all. The other listeners had one of 512 handshakes, which was itself a way to lock guests out,
for 60 s at a time. All now share one acceptor, in which the oldest gives way. 4,000 half-sent requests of 400 kB leave a
daemon 2 MiB larger after 45 s. The limit on an NBD option was lowered with this, and at first also for the answers that our own
client reads, which broke the lab's long ones (mended in 4148181).

## An error in a long read

**The problem.** A read beyond the budget is answered while it is being read. When the array then failed, the daemon hung up,
and QEMU reconnected and asked again, for ever.

- *Hold the whole read.* 32 MiB for each connection is what the budget is there to prevent.
- *A structured chunk for each piece.* It needs a second way for clients that forbid fragments.
- **One chunk, filled up with zeros after a failure, and then an error chunk.** NBD allows this, also with that flag.

A simple reply, as Linux's own client takes, states its outcome first.

- *Hang up once, and be careful with that export afterwards.* Free while all is well, but a client that can't reconnect loses its
  whole device to one bad sector.
- **Read the range once beforehand and throw it away.** The second pass usually finds it in the cache. Such reads count twice in
  `blockpool_read_bytes_total`, so a connection's only request may now overdraw the budget whole, which makes them rarer.

## Two daemons with one name

**The problem.** Registering a name ended the membership of whoever had it, and the packaged configuration said `hv1`.

- *Refuse while the first is a member.* A restart after a crash would wait 3 s, and a paused host would still lose its name.
- *Refuse if the first answers.* The same for a paused host. And systemd starts the refused twin again every second, so it would
  get the name during the first one's next restart.
- **A name stays with its address** until `blockpool forget`. Having bound that address proves that the last daemon has ended,
  at no cost. Only a daemon that advertises another address than it binds has to call it, to see that it reaches itself.

## A clock that says 1970

Certificates had the library's default start, 1975. They now start with 1970. A verifier that ignores dates would have covered
old certificates too, but only at hosts: etcd checks its clients by its own clock.
