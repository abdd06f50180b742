# A reader over TCP gets a migration's destination at the Unix socket closed (open)

**How it showed.** A VM migrates within one host, and both ends use the Unix socket. Meanwhile a backup reads the disk over TCP, and ends. The source writes again, and the destination's first write then fails, since its
connection is closed. With the backup at the Unix socket it succeeds, as it did before [the fix that caused this](relayed-destination-on-one-host.md). Found by a tester of that fix. Nothing is lost.

**Promise.** None for a client that reconnects, which [the guarantees](../docs/guarantees.md) ask for. But they name only a destination that connected before the source's first write or its reconnection.

**Cause.** A TCP handshake suspends the source. Its next write goes the way of a first one, so `displace_once_alive` also supersedes every idle client at the Unix socket that may be a relay, as an emulator may.

**A fix to try.** A writer that has not been displaced supersedes only connections over TCP when it goes on. It has not been tried. The fix that caused this stays, since its bug overwrote flushed writes.

**Test.** `regressions/clients/tcp-reader-closes-destination`.
