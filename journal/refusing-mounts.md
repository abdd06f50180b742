# Refusing mounts that can't keep the promises

## The problem

Btrfs behind Linux's NFS server lost answered creates, links and renames in 6 power cuts of 6, and the guide recommended it for its reflinks.
SMB, GlusterFS and `softreval` were refused only at the first use of a disk's folder, long after `array init` had succeeded.

## The options

| Option | Verdict |
|---|---|
| A list of allowed file systems | A client sees only `nfs`. And it would refuse every sound cluster file system that nobody has listed |
| A list of refused ones, at each look at the mount | Chosen for SMB, GlusterFS and `softreval`. It reads only the mount table |
| The type byte in the server's file handle | It should name Btrfs exactly, but only on Linux's server, and needs an unsafe call. Not tried |
| Btrfs's answers to `statfs` and `stat` | Chosen: no count of inodes, and one link to a folder |
| A trial of names, links and renames | Chosen, at `array init` and at a daemon's start. An error says nothing, so a full array stops no daemon |
| Counting LOOKUPs in `mountstats`, to see that a confirmation asks the server | Any other user of the mount raises the count. Not built |
| A trial of durability | It needs a power cut of the server |

Seen through `scripts/nfs-machine`, with Linux 6.1 and its export formatted each way. NFS 3 and 4.2 agree.

| Export | Links to a folder with one subfolder | Inodes |
|---|--:|--:|
| ext4 | 3 | 8,192 |
| Btrfs | 1 | 0 |

No test in CI mounts Btrfs, since the guest has no `mkfs.btrfs`. The trial is tested with shims, in `regressions/without_etcd/unfit-mount-is-accepted`.

## What can't be detected

An `async` export looks sound. The tests in `end_to_end/mounts.rs` take back creates, renames or both after a drain and after a durable flush, on plain and layered disks.
They also remove a segment under a running guest, and the links of an image and a volume. Each disk must give its last data or none.

A loss is noticed by whatever outlives it: etcd's witness, a running owner, or a position's record. If the server loses the end of a segment together with its record,
and the holders die too, the folder is just as after an earlier power cut. The disk then waits for a reopen, which can't say that flushed writes are among those lost.
