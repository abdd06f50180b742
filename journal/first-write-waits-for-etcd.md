# A connection's first write waited for etcd

**How it showed.** A guest had two connections, and had written through one. etcd stopped, and its first write through the other got no answer.

**Cause.** Each connection's first write was counted in the record by a swap of its own (R10).

**Fix.** A count closes every connection to another host whose handshake came before it. That is all that a connection needs of it, so one count now stands for all the connections that the host has by then.

**Test.** `first-write-waits-for-etcd`.

**Cost.** It let [a ghost write land](ghost-write-past-idle-connection.md), so a count is now shared only within one client, and only until a writer hangs up.

**What is left, and why it must be.** A guest that has only read waits at its first write. Say its VM ran on host B, which was paused with the VM's write in it, and the VM was started again on A. Only the count tells B
that the write is a ghost. If A acknowledged a write without it, B could wake once etcd is back, take the disk over, and put the old write on top. A can't warn B, since it doesn't know of B. Counting at the handshake would
close the source of every migration as soon as its destination connects. So the write waits, and `status` says so while etcd doesn't answer. `first-write-of-a-reader-waits` checks that message, and is expected to fail.
