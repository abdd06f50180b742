# reader-from-before-start-waits-for-etcd

**Found** by a model, as a tester of the fix of `known-reader-waits-for-etcd`.

**How it shows.** A disk is read through a host while it has no VM. Its VM then starts on another host, and etcd goes down. A new reader on the first host is refused after 30 s, and one that has stayed connected hangs. Both work if that host has read the disk since the start. Nothing is lost.

**Promise.** P100: while etcd is down, a client can connect to a name that was opened on that host.

**Cause.** The host has only the closed head, which names no owner to ask. `while_closed` needs a look, and a look needs etcd, although the head on the array names the owner.

**Fix.** When a look lacks etcd, and the array has a newer head with an owner, the host asks that owner for its head. An owner knows only heads that etcd has had (S7).

**Test.** The script of this name.

**Cost.** One message for each such look. The first read still waits for one attempt to reach etcd.
