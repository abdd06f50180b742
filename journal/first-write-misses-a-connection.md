# A first write missed a connection whose handshake had just ended

**How it showed.** On a busy machine `first-write-waits-for-etcd` failed in one run of 18: the second connection's write waited for etcd. A developer found it while testing another fix.

**Cause.** Handshakes run on a thread of their own, which answers the client and then hands the socket to the driver. A write on the client's other connection could come between, and its count (R10) then didn't
stand for the new one. In the same gap a dead VM's TCP connection could have [escaped its successor's first write](tcp-ghost-overwrites.md).

**Fix.** A handshake is listed before its last answer goes out, and until the driver has the socket. A first write waits for those of its disk that were listed when it came.

**Test.** `a_first_write_waits_for_the_connections_…` in `daemon/clients/tests.rs`.

**Cost.** A client that stops reading at the end of its handshake delays first writes to that disk, until the handshake is given up.
