# Links between hosts, and the clients' buffers

These were decided by argument and checked by tests. No alternative was built, so there are no figures for one.

**Two connections for each pair of hosts.** A heartbeat that waits behind megabytes of fetched blocks gets a healthy peer
replaced. A priority queue on one connection would not help, because the wait is in the kernel's buffer and in the
receiver. So the log and the pool each dial their own. The log talks to few hosts, so this adds few connections.

**When both ends dial at once, both links stay.** That is the usual case at the start of a storm. Closing one would lose
its messages, and cost each of their readers a timeout.

**A stalled link is dropped after 2 s**, and dialled again at least every 1.2 s. TCP doubles its wait after each loss, so
after a minute's partition it could sleep for most of another.

**Queues hold messages, not bytes.** A queued block is then the store's own copy, and is encoded and encrypted only when
the socket has room. A link holds no buffer between messages: all sockets share one to read into.

**Two roots of trust.** etcd admits any certificate that its root signed, and looks at no role. A role in the certificate
could therefore not keep an NBD client out of etcd, so NBD clients have a root of their own.

**Large requests go in pieces.** NBD allows 32 MiB in one request. With a plain budget, one client that asks for that much
and never reads the reply either stops everyone, or must be let over the limit. So a request that doesn't fit is cut into
pieces of 128 KiB, and a connection that holds nothing may always take one. Nobody ever waits for another connection, and
there is no queue for the budget to be unfair in. The price: if the array fails in the middle of such a read, the reply
has begun, and the connection has to be closed.

**R10 and NBD's goodbye disagree.** R10 drops a hung-up connection's open writes before another's first write, and NBD owes
them to a client that said goodbye. For such a client the new writer waits instead, which satisfies both.

**A wrong first try: the dedup ratio.** It began as blocks read for each block from the array, and a storm showed 2,306 on
a host that had rarely waited for the array. It is now the number of disks that share each block in memory (6c12317),
which is 3.6 in `storm-small`.
