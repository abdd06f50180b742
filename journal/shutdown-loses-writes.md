# Writes before `nbd_shutdown` were dropped although their client waited

**How it showed.** A libnbd client with two connections to a disk sent writes and called `nbd_shutdown`, which says goodbye, stops sending and waits for the answers. The host hung up without carrying the writes out,
and the call reported no error (R10, NBD). Nothing had failed. With 8 MiB in flight the last writes were missing in 15 runs of 15. They had not been answered. A tester of
[the fix for goodbyes](goodbye-write-lands-late.md) found it, and it was new with that fix.

**Cause.** `Connection::receive` takes the socket out of the connection while it reads. If the goodbye turned up in that read, `has_given_up` found no socket, and took the client to have closed it.
The requests were left unread, so the next read met the end of the stream, and the connection was closed.

**Fix.** What a client that has hung up has left is looked at only once the socket is back in place.

**Test.** `regressions/without_etcd/shutdown-loses-writes`.

**Cost.** None.
