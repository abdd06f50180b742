# A goodbye over TLS was answered with a reset

**How it showed.** `regressions/clients/first-writes-over-tcp` failed once in about 54 runs on a busy machine: `nbd_shutdown: server closed socket unexpectedly`.

**Cause.** libnbd follows `NBD_CMD_DISC` with TLS's `close_notify`. The host read nothing after the goodbye, and closed the socket once its kernel had taken the last reply. If the `close_notify` was then unread, or came later, the kernel
reset the connection and dropped the replies that it still had. The requests had been carried out, so no data was lost, but the client was told that they had failed. Where no reply is missing libnbd forgives the reset, except
now and then: with `close_notify` delayed by up to 1.5 ms, 5,408 of 5,503 connections were reset, and 25 gave that error.

**Fix.** After a goodbye over TCP and the last reply, the host only stops sending. It discards what comes until the client hangs up, and closes the socket then (`daemon/clients/closing.rs`). The connection itself ends when it did before, so
such a socket holds no disk and delays no writer.

**Test.** `regressions/clients/goodbye-over-tls-is-reset`. In `daemon/clients/tests.rs`, `bytes_behind_a_goodbye_…` and `few_sockets_are_kept_…`.

**Cost.** Up to 64 more sockets, each for up to 30 s. Beyond either limit, or if the daemon ends, the socket is closed as before. A client that sends its `close_notify` only after that can still miss replies.
