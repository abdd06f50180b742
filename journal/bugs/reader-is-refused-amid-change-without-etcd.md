# reader-is-refused-amid-change-without-etcd

**Found** by a model, while it fixed [closed-disks-reader-is-refused-without-etcd](closed-disks-reader-is-refused-without-etcd.md). etcd dies just as a disk is opened, moved or given another peer.
A reader of that disk is then refused after 30 s, although its host has served the name. That breaks P100. Nothing is lost.

**Cause.** The array's head is open, and its owner serves nothing until etcd has had that head (S6). So neither a closed base nor an owner gives the size.

**Open.** The script of this name shows it. new-reader-gets-errors-after-reset waits until its disk is closed, so that it doesn't meet this by chance.
The base of an open head is no answer, since an owner that does serve may have grown the disk. The owner would have to say that it has not begun, which was not built.
