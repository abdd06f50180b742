# Strangers' unfinished TLS hellos took the daemon past its memory

**How it showed.** A host of 64 MiB had a full cache, and took 89. Callers with no certificate opened 510 connections to its port and 510 to NBD's TLS port, and on each sent 60 KiB of a ClientHello that claimed to be longer.
The daemon grew to 168 MiB, where P55 allows 112, or 128 with its slack. All figures are of the debug profile. A tester of the clients found it.

**Cause.** The acceptor bounded the number of handshakes, but not their size. rustls gathers up to 64 KiB of a handshake message before it looks at it. Each task also had room for its exchange, up to 16 KiB, more than once.

**Fix.** A handshake may read 8 KiB, and [now 4](half-certificates-outgrow-memory.md). To read more it waits for one of 32 places, which it may keep for 3 s (`tls/accept.rs`). No length is refused that was accepted before. That alone gave 123 to 129 MiB.
With the exchange in a box too, the daemon reaches 109 or 110.

**Cost.** A caller whose hellos and certificates come to over 8 KiB has 3 s for the rest, and during a flood of long handshakes waits for its turn, or gives way. A post-quantum hello is about 2 KiB, and blockpool's certificates are under 1.

**What was left.** [Half certificates](half-certificates-outgrow-memory.md) still took the daemon over P55's 48 MiB.

**Tests.** `regressions/clients/long-hellos-outgrow-memory`. `a_crowd_whose_handshakes_are_long_is_let_in`, in `crates/cluster/tests/links.rs`, has honest callers with hellos of 20 KiB.
