# `disk delete` couldn't see the clients of a daemon whose name had been taken

**How it showed.** A host was only paused, but the operator forgot it and started another daemon under its name. The first went on serving its guest, and `disk delete` removed that guest's disk.

**Cause.** etcd had one address for each name, and the command asked only those.

**Fix** (R33). A host's entry keeps the addresses of the daemons that it has replaced, unless they were reported off. Removals and reopens ask there too.
Having the first daemon hang up on its clients would have stopped every VM of that host, and would not help while it is cut off from etcd.

**Test.** The known issues' script `replaced-daemon-hides-clients`.

**Cost.** If nothing answers at such an address, each removal or reopen waits some 3 s longer, for good. `blockpool fence` before the replacement avoids that.

**What is left.** Like any host that is no member, a replaced daemon [need not answer](refused-port-counts-as-no-clients.md).
