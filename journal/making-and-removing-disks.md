# Making and removing disks as folders

## The problem

A disk used to be a record in etcd, and every command guarded itself by a swap of that record. Now a disk is a folder with a head, and etcd has only its name.
The notices that told of an etcd that had gone back are gone too. So create, clone, adopt, delete and release needed another guard, and none may destroy anything on etcd's word alone.

## Making

The order is: the claim on the name, the volume, the folder, the manifest, the name. The claim's number is the identity of the disk, its folder, its manifest and its home volume (D10).

| A command finds the claim of an earlier run | Outcome |
|---|---|
| Clear it and start afresh, as before | If etcd has gone back to that claim, this deletes a disk that has been in use for days |
| Clear it only if the head is still the first | Safe for disks. An image has no head, and may have clones |
| **Publish it if it has a manifest, and clear it otherwise** | The manifest is the last step, so what has one is whole. The repeated command then says that the name exists |

A run that fails first marks its claim as `Undoing`. Otherwise a second run could publish what the first is deleting.

A clone that is paused, overtaken, woken and then killed can leave a folder that nothing names. It is in no name's way, and `image delete` names it.

A **plain clone** reads its image where it has not been written, as a layered one does. Its volume still begins as a copy of the image, since it must be the whole disk after a drain. Each copy is read and compared with the image's digest.
0.2.0 checked one copy and made the others from it. That saved reads when thousands of clones were plain, and they no longer are.

`disk adopt --layered` copies the volume into segments. Leaving the volume under its name would leave a file that looks like the disk and goes stale. Deleting it would destroy the operator's only other copy. So it is kept as `NAME.ID`.

## Deleting

The last head comes first (D11). Who writes it?

| Option | Outcome |
|---|---|
| Always a host | Needs a running host, and a folder whose head agrees with etcd's. A disk whose folder is lost or old could never be deleted |
| A holder if one runs, and otherwise the command | Built first. The host removes the folder before the manifest goes, so a killed delete and a lost etcd left a disk that seemed to have lost its folder |
| **Always the command, which tells the holders at the end** | |

The command needs no seal. No write is numbered under a head without attachments (A4), and its rename fails if the disk has been attached since. It fences the head's home writer first (S13).
If the folder is lost, the last head goes only to etcd. If it is old, the last head's number exceeds etcd's.

A disk that is attached and waits can't be detached, since that is a takeover. A reopen ends attachments, but needs a folder. Hence `disk delete --force`, which still refuses while a host has a client of the disk.

## Releasing

A release drains the disk, and reads or fills the volume while the disk is closed. It then renames that very head to the last one. A host's `Delete` would not do: it would also end a disk that had been attached, written and detached meanwhile.

After an interruption, the next run must know whether a last head is a release's or a delete's, and which draft holds the data. A delete leaves a volume that may lack writes.

| Where that is recorded | Outcome |
|---|---|
| In the claim, after the rename | An interruption between the two loses it |
| In etcd, before the rename | It is lost with etcd, and a delete may win the rename afterwards |
| **In the last head: its nonce is the identity of the volume that stays** | One rename decides both |

A second release of a layered disk first renames the closed head, and only then deletes the first one's draft. Otherwise the first could end the disk with a draft that is gone.
etcd no longer lists drafts. One that a killed run makes after its disk was deleted has no data, and goes with the next `disk delete`.

## Removing an image

0.2.0 found what `recover` had left out by its redo log, and so missed [a left-out image](image-delete-misses-left-out-image.md).
Now it takes every identity that has a manifest, a folder or a hidden name, and that etcd lacks. That also covers an etcd that has gone back.
A clone among them refuses the removal. So does an overlay, or one whose first block can't be read or may be in a host's memory, unless `--ignore-overlays` is given.

## What it costs

4,000 clones of one image, on local files, with debug builds. The machine had a load of 110 to 150 on 32 cores, so only the ratio means anything.

| | 0.2.0 | Folders |
|---|--:|--:|
| `disk clone` | 18 s, 25 s of CPU | 37 and 59 s, 40 and 65 s of CPU |
| `disk delete` | 72 s, 62 s of CPU | 175 s, 119 s of CPU |

**Both are about twice as slow, or more.** Most of the time is in the kernel. A disk now has two folders, a segment and a head, each with its flushes. It has not been profiled.

## Sizes

`--size 500M` was 500,000,000 bytes, which QEMU shows as one sector more than a guest can write. `40G` was 7% less than qemu-img's, and `40` was 40 bytes.
K, M, G and T are now powers of 1024, and a new disk or clone is rounded up to whole sectors. `40GB` is refused, since it meant something else before and qemu-img refuses it. So is a bare number below 512.
A plain adoption refuses a file that ends inside a sector, since rounding would change the operator's file.

## Calls that NFS reports as failed

A server that has restarted carries a request out again. A link or a mkdir then gives EEXIST, and a rename ENOENT. Repeating the command would do, but a clone of thousands of disks would fail for no reason.
After such an error, a command now looks whether the name leads to its own file. The test reports every mkdir, link, rename and unlink of every command as failed. It was not tried on a real server.
