# closed-disks-reader-is-refused-without-etcd

**Found** by a model that compared the promises with the code. While etcd was down, a reader of a closed disk waited for 30 s and was refused, although its host had served that name. That breaks P100.
It came with the fix of [reader-is-offered-stale-size](reader-is-offered-stale-size.md), and two scripts had been eased for it.

**Cause.** The handshake waited for a description, and a closed disk gives one only under a head that etcd confirms.

**Fix.** `Command::Guess` reads the array's head, and takes the description from its base. ([An open disk's owner is asked](reader-from-before-start-waits-for-etcd.md).) The host learns nothing from that head (S7).
The reader is let in with that size and content. Both are checked against a confirmed head before its first answer (D16).

**Tests.** The script of this name. new-reader-gets-errors-after-reset and former-owners-reader-hangs-after-etcd-outage again demand a handshake that ends while etcd is down.

**Cost.** Such a handshake takes a quarter of a second longer than the attempt to reach etcd.

**Left.** If the array or the disk's owner is down as well, nobody knows the size, and the reader is refused after 30 s. So it is [if etcd has died amid a change of the head](reader-is-refused-amid-change-without-etcd.md). The reads of a closed disk [still wait for etcd](backup-hangs-while-etcd-is-down.md).
