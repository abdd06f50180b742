# Knowing the array and its volumes

## The problem

0.1.0 knew the array by a path and a volume by its name. Each of these lost or falsified data on the file back end, with no crash:

- With the mount missing, a host made a new metadata volume on the bare mount point, and wrote a clone's bitmap there. After a
  restart, drained blocks read back as the image's.
- On NFS a cached name led to a deleted file, although the host compared inode numbers before each request: `stat` is cached too.
- A handle outlived its disk, with its size. After release, resize and adopt, writes past the old end were cut off.
- A paused import woke up and wrote into the next image of its name.
- One file could be adopted under two names, as an image and as a disk.

They have one cause, so they have one answer, R19. Only the chosen options were built. The others were ruled out by argument, and
have no figures.

## The marker

It holds a number that etcd holds too. That is not etcd's *identity*, which a restore must change: the array is still the same
cluster's after a restore, so the number is an ordinary key that the backup carries.

- *Checking the mount table, or `st_dev`,* says that something is mounted, but not what, and differs from host to host.
- *The first host writes the marker* would save the operator a step. But the first host can start before the mount does.
- *Chosen:* only `array init` writes it, and refuses both another cluster's array and a second array for this cluster.

Checking a path and then using it leaves a gap, so all I/O goes through the directory that the marker was read in.

**A wrong guess:** that a host can always wait for the marker before it joins. An existing test restarts a peer while the array is
paused, and hung (c9ba3a3). It was right to: while the array is away, dirty data can't be destaged, so that is the worst time to
keep a peer out. Since 8e9ab0b a host that has been a member joins if the array is *silent*. It still waits on a bare mount point.

## A file's identity

| Option | Why not |
|---|---|
| Inode number, or a file handle from `name_to_handle_at` | A copy of the folder changes them all. Opening by handle needs a capability, and opening by name and comparing trusts the cache again |
| An extended attribute | NFS 3 has none, and `cp -a` of one file makes two with the same identity |
| A header in the file | The volume would no longer be the plain disk |
| The file lives under its identity, and the name is a symbolic link | Adopting and releasing would move the operator's files, and backups would see links |
| **Chosen:** a second, hidden hard link, named by the identity | |

A name that is never used twice can't be cached wrongly. A copy of the folder keeps the pairs. The link count says for nothing
whether the name is gone, and whether an adoption need look for aliases at all. The costs: `rm` of the name frees no space, and making
a volume takes more flushes. 1,000 clones of a 4 KiB image on a local file system took 0.90 and 1.16 s, against 0.70 and 0.80 s for
0.1.0. On the stand-in they took 0.59 and 0.71 s against 0.64 and 0.66 s. (Two runs each, a development build against a release build,
on a machine with a load of about 100. That shows no more than that the cost is modest.)

What can't be linked is described instead: a LUN by its WWID, seen through multipath maps and partitions, and a file on another
file system by its inode and time of birth. The WWID code has met only a made-up sysfs and loop devices.

**Devices on devices (bf637b3).** A logical volume on an adopted LUN was suspected to escape the check for aliases. By the code it did: it has a UUID of its own, and
nothing looked below that. So did, when tried, a loop device on the LUN, a file in a file system on it, and two loop devices at different offsets. Partitions were
seen already. A description now lists all that its store is built on, and the device under the array's own folder is refused. Loop devices and the file system
are tested on the kernel's own. The test machine has no device mapper, so logical volumes and RAID sets are tested on a made-up `/sys` only.
Two hand-made mappings of the same sectors still pass, since `/sys` doesn't show a mapping's table.

## What is checked when

Asking the server before each request would double the requests. A flush is what makes a drain true, so the flush asks: once for the
directory, which makes an NFS client look names up again, and once for the name. Reads and writes check only what the kernel has
cached. One write asks too: the one that reaches the volume's end, since it would give a truncated file its size back.

A volume that has *grown* is accepted. The first plan refused any change of size. But no byte of the disk is wrong then, and a LUN
can't be shrunk back, so refusing would strand its dirty data for good.

## Commands that wake up late

Writes go to the identity, so they can't reach a newer volume. Deleting is harder, as it must remove the *name*, and "check, then
unlink" has a gap in which a command can be paused. So each identity has an empty folder, and the name is deleted by renaming it into
that. Whoever finishes the deletion removes the folder before the name is free, and the late rename fails. The folder is made with
the volume, since a full array has no room for it later. No test pauses a command in exactly that gap.

For bitmaps, *a file for each clone* would be exact, at the price of another create for each clone, and another open for each takeover
in a boot storm. Instead slots are given out in turn, so one comes round again only after about 262,000 clones. Even then a late write
costs only sharing: a bitmap names its disk, and another's counts as missing.

An interrupted command's files are found by the identity in its claim. So `disk delete` clears them, and there are no `.new-*` files.

## 0.1.0's records

Upgrading them in place would mean trusting a name once more, and would need every host stopped all the same. Adopting already does
the work, so old records are refused, with a pointer to the steps.

## In the simulator

The back ends don't run there, so R19's two planted bugs are in its model of one. The new seeds do run the real hosts against
missing mounts and volumes that vanish: 20,000 passed. Of 3,000 seeds, 621 find `VolumeKnownByName` and 28 `BareMountIsArray`.

At first a name was reused only after `disk delete`, and 15,000 seeds didn't find the first bug. It needs a read that outlasts
the whole delete. A fault that swaps the volume of a disk in use finds it at once.
