# reader-is-refused-amid-change-without-etcd

**Found** by a model, while it fixed [closed-disks-reader-is-refused-without-etcd](closed-disks-reader-is-refused-without-etcd.md). etcd dies just as a disk is opened, moved or given another peer.
A reader of that disk is then refused after 30 s, although its host has served the name. That breaks P100. Nothing is lost.

**Cause.** The array's head is open, and its owner serves nothing until etcd has had that head (S6). So neither a closed base nor an owner gives the size.

**Fix.** An open head's base is no answer, since its owner may have grown the disk. But a growth is on the array before anybody hears of it. So the size is that of the epoch's newest record,
if the folder's end has the same. That needs no word from the owner, and so also serves when that is dead. The script of this name failed before.
