# new-reader-gets-errors-after-reset

**Found** by a model, as a tester, in the record of a load: a reader on a host that had been cut off during a revert got `EIO`. A restart of etcd is enough.
A new program opens a disk after its reset, while etcd is down, and is let in. Its reads fail, even with etcd back, although the size is right and it has seen no old content. This breaks P18, P10 and P100.

**Cause.** A host that holds nothing of the disk isn't told of the reset. Without etcd, `find_disk` lets the client in by the head that it remembers.
The connection's premise is that head's `content_since`, so the present head breaks it for good, although nothing was answered yet.

**Fix.** That of [reader-is-offered-stale-size](reader-is-offered-stale-size.md): the handshake goes by the array's head, and not by the one that it remembers.
Binding the connection at its first answer was rejected, since the reader's note must name its content, and its size may have changed too.

**Test.** The script of this name.

**Cost.** The same.
