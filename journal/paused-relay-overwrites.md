# A paused relay put a killed VM's write on its restart's

**How it showed.** A VM reached the Unix socket through a relay of its own, which was paused while it held a write. The VM was killed and started again on that host. When the relay woke, the old write replaced
the new VM's acknowledged and flushed one (P16, P4). It was what [the first fix for relays](relayed-ghost-overwrites.md) had left, as its author noted.

**Cause.** All connections at the Unix socket could write side by side until they hung up, and a relay can hold a hang-up back for any time. No wait covers that.

**Fix** (R10). The rule for TCP now holds between any two *clients*: once one has begun to write, the others that are connected never write again. A client is a TCP connection, or a process at the Unix socket with its forks.
That needs no hang-up and no limit. A Unix connection used to write on after a TCP one, which had the same hole.

A newcomer must not stop a guest while etcd is down (P44). So beside a client that is writing through the Unix socket, it is first counted by an empty write, and over TCP it must show life. If that client writes meanwhile, it may be a resumed source, and the newcomer is closed instead.

Telling each process from its forks too was rejected, since fio's jobs would close each other. [Guests that share a relay](relayed-ghost-overwrites.md#what-is-left) still pass for one client.

**Test.** `regressions/clients/paused-relay-overwrites`. In `daemon/clients/tests.rs`, `a_writer_goes_on_until_…` and `a_process_and_its_forks_…`. `a_resumed_writer_drops_…` now has its source reconnect if the TCP client has shown life, and so does the writer in `goodbye-beside-a-writer`.

**Cost.** Two unrelated programs can no longer write to one disk by turns without reconnecting, although the Unix socket offers multi-conn. On two hosts, or over TCP, they never could. A VM is closed once at its next write
if a tool has written to its disk, or if its migration within one host is rolled back after the destination has written. A tool that writes beside a busy VM may be closed itself.
