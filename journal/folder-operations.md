# Operations on a disk's folder

[The new store](replacing-the-causes.md) needs three things of the array: files that are appended to, a listing, and a rename that works as a
compare-and-swap. NFS offers all three, but its client caches names and their absence, and its server may report a failure for a call that
worked. `FolderOp` in `crates/block/src/folder.rs` is the contract, and `crates/array/src/files/folders/` keeps it.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| How is ownership claimed? | A new claim file for each epoch, with `O_EXCL`; one file that is renamed | The rename. A late create can bring a removed claim back, and a listing of many claims is no snapshot |
| How many implementations? | One for each back end; one for a directory | One. The stand-in runs the same code on its own directory, without syncs, and charges an op for each operation |
| How does the stand-in carry them? | An NBD export for each file; NBD options; frames after one negotiation | Frames, on two connections for each host. 1.7 million segments can't each have a connection, and an option's answer holds 8 KiB |
| Where do the folders lie? | In the hidden `.blockpool`; in `_blockpool-disks` | In sight, since a backup of `*` would skip a hidden folder and with it every disk |
| How is the first head made? | Created in place; created and renamed; in a folder of its own, which is renamed | The last. With the others, a create whose answer was lost can land after the head has moved on, and the disk then has two |
| When is a file missing? | On `ENOENT`; when a fresh listing lacks it, and the array's marker is there | The second. The store takes a missing file for damage, and a bare mount point or a cached absence is none |
| What does a flush vouch for? | The file; the handles that were written through | The handles. After a new mount, a flush of the file succeeds although the old mount has lost a write |
| What does a read-back open? | The file anew; nothing, if a lookup shows that the name still leads to the open file | The second. NFS 4.1 opens a cached name by its handle, and a restarted server holds up every open for 90 s |

## What each procedure is worth

`crates/lab/tests/end_to_end/folders/contract.rs` runs on files, the slow mount, the stand-in, and Linux's NFS 3 and 4.2 with three clients. One
procedure at a time was switched off, with 100 rounds of each race on both versions of NFS.

| Without | Result on both versions |
|---|---|
| The `linkat` that forces a lookup (a `statx` with `AT_STATX_FORCE_SYNC` in its place) | A head that another host had renamed was confirmed |
| The listing that proves an absence | A file that existed was reported as missing |
| The client's own create before a listing | Nothing went wrong. It stays, because the trials below did see stale listings on NFS 3, and the emulated machine is too slow to put two changes into one clock tick |

Requests to the server for each operation, from `/proc/self/mountstats`, as the mean of 40:

| | Swap | Confirm | Read the head | List | Create | Write or read of 4 KiB | Flush | Read back | Delete | Read a missing file | Make a disk's folder |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| NFS 3 | 1.1 | 1 | 3 | 5 | 2 | 1 | 0 | 2 | 1 | 10 | 13 |
| NFS 4.2 | 1.1 | 1 | 3 | 6 | 2 | 1 | 0 | 2 | 1 | 12 | 16 |

The stand-in charges one op for a listing or a read of the head, so it flatters both.

## What is left

- Only the last part of a path is looked up afresh. If somebody moves a disk's whole folder away and puts a copy in its place, an NFS client may go on
  using the original for up to `acdirmax`, a minute. The witness in etcd (S7) is what notices a copy that is behind.
- FUSE doesn't tell its server that a lookup is forced. So the slow mount caches no name in a disk's folder, and only the NFS scenes test that caching.
- The stand-in stores folders' files as they are. `--store-patterns` and `--volatile-cache` didn't apply to them at first, [and now do](lab-on-folders.md).
- SMB, GlusterFS and `softreval` are refused at the first use of a folder. That belongs at `array init` and at a daemon's start, once disks are folders.
- No room is held back yet for renames on a full array. ext4 needed none.

## What NFS does

These trials came first. Where the two parts differ, the second is right.

*Seen* means with `scripts/nfs-machine` (Linux 6.1, ext4, NFS 3 and 4.2). Source names are Linux 6.12's. ZFS and ONTAP were only read about.

### Claims
- `O_EXCL` is atomic, and survives a resend, since the server stores a verifier (RFC 7530 §16.16.5; seen across a server crash). On NFS 3, only while the file is empty (`nfsd3_create_file`).
- Resent after a crash, successful calls fail: `link` and `mkdir` with EEXIST, `rename` and `unlink` with ENOENT (link(2), BUGS; all seen on 4.2). Check whose name it is.
- A short symbolic link is an exclusive name with atomic content.
- A killed process's create can land later, and bring a deleted name back (seen).

### Freshness
- ENOENT is cached, even for `open` (nfs(5); seen). Opening the folder revalidates it, unless mounted `nocto`.
- **Revalidation is not enough on NFS 3.** Two changes within one clock tick share a timestamp (the kernel's `multigrain-ts.rst`). 15 of 350 raced listings stayed stale; those rechecked still were after 70 s. NFS 4.2 had none, but servers without a change counter also use timestamps (`nfsd4_change_attribute`).
- Cure: open the folder, `posix_fadvise(DONTNEED)`, list. Listing after one's own create works too (both seen). Neither is promised to drop cached ENOENTs, so list and don't probe.
- A listing of several replies is no snapshot. While one claim replaced another among 9,000 names, 8 of 28 listings had neither.

### Durability
- An answered create, link, rename or remove is durable (RFC 7530 §14.3), unless exported `async` (`commit_metadata`). A folder's `fsync` sends nothing (`nfs_fsync_dir`; seen).
- **Visible is not durable.** Uncommitted bytes can be read, the reader's `fsync` sends nothing, and a server crash takes them (seen). `nfsd_link` too shows a name before committing it.
- A direct write up to `wsize` is one stable request. Longer ones are several unstable requests and a COMMIT (`nfs_generic_pgio`; seen), so may leave holes.

### Appending
- `O_DIRECT|O_APPEND` gives EINVAL (`nfs_check_flags`). Use offsets. NFS needs no alignment (seen); local file systems do (open(2)).
- `fstat` can be stale. Direct reads ask the server (seen).

### Deleting
- After another client's delete, writes and `fsync` still succeed: briefly on NFS 3, then ESTALE; on 4.2 until a server restart, then EBADF (seen).
- Deleting a file open on the same machine leaves `.nfsXXXX`, which blocks `rmdir` (seen).

### Server restarts
- NFS 4 holds up every open, remove and rename for the grace period, normally 90 s (`opens_in_grace`). Open files keep working (seen).

### Full servers, many files
- Full ext4: links, short symbolic links and removes work; empty files until the folder must grow; `mkdir` and writes fail (seen).
- Full ZFS can refuse removes (openzfs/zfs issues 5843, 6587, 13826).
- Under ONTAP snapshots, deleting may free nothing, and creates fail (NetApp, "Recovery of disk space for file system use").
- Lack of inodes (seen), or ONTAP's `maxdirsize`, gives ENOSPC despite free space (NetApp, "ONTAP limitations on files, directories, and subdirectories").

## Rename as compare-and-swap

**The swap holds. Durability, looks and full arrays need conditions.** *Seen*: Linux 6.1, NFS 3 and 4.2; ext4, XFS, btrfs.

### Seen
- 14,000 NFS races and 12,000 local: always one winner, one name, no silly rename.
- A cached ENOENT fails a valid rename. Racers sharing a new name can both "win".
- **Exported btrfs loses answered renames**, creates and links in a power cut, despite `sync`. Ext4 and XFS don't. Local renames need a folder `fsync`.
- `stat`, `open`, `link(H,x)` and `rename(H,H)` succeed on a vanished head. `O_EXCL` recreates it.
- Lookups show uncommitted renames; NFS listings wait.
- Listings can be empty (btrfs, padded XFS), or stale despite `fadvise` (NFS 3, coarse timestamps). None showed two heads.
- Resent after a crash, a landed rename returns ENOENT. A killed process's rename lands late.
- Full: ext4 renames. XFS refuses 160-byte names, not 150, unless padded. Btrfs fails once metadata is full.

### Procedures
Never open the head, or look up a name before listing it or renaming to it.

**Create** the folder with two permanent 255-byte dot-files as padding.

**Confirm(H)**, for S2: `fstatat(H)`, then `linkat(dir, ".", dir, H)`, which cannot create anything. Only EEXIST confirms; otherwise Read. One LOOKUP, never seen stale. This is Linux's behaviour, not a promise.

**Read**: open the folder, `posix_fadvise(DONTNEED)`, list, `fsync`, Confirm. Repeat unless exactly one head is listed and confirmed. Three or four sequential RPCs.

**Swap(H,N)**, N random: `rename`, `fsync` the folder. One RPC; NFS 4's grace period delays it. Success means landed, not current. After any error, Read:
- N: landed.
- H: undecided. Keep the log and repeat. Only renaming H cancels an outstanding rename.
- Another: superseded, but **N may have been used**. Undo nothing; judge the request by that head.

### Read, not tried
- Refuse SMB (opens, then renames the handle), GlusterFS (link, then unlink: issue 3089) and `softreval`.
- CephFS, GFS2 and OCFS2 decide atomically, but need the `fsync`.
- Full CephFS and XFS with parent pointers refuse renames; ZFS, GFS2 and OCFS2 may. ONTAP: unknown. Keep deletable ballast.

A client can't verify durability, so exports with `async`, and of btrfs, have to be ruled out by the manual.
