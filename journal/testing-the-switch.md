# Testing the switch from outside

[check/](../check/README.md) plays faults of hosts, the network and etcd. This test aimed at the rest: the commands, the upgrade and an operator's mistakes.
It read the new code for wrong assumptions, and tried each on real processes: three hosts, N = 1, development builds, and a machine with a load of 130 to 420. So its times are rough.
It describes the programs as they were just before and after f338185a. 5 and 9 have been mended since, and the [known issues](../README.md#known-issues) have what is still open.

## What held

Each disk was compared with a model, byte for byte. Writes, trims and zeroes were random, from 1 byte to 3 MiB, and mostly unaligned. Most sizes were no multiple of a block.

| Tried | Extent |
|---|---|
| The upgrade from the real 0.2.0 | 14 disks: linked clones, created, adopted, restored, reopened, never written, grown, and one of 512 bytes. With etcd and kills, and with `--without-etcd`. Each was then read, exported, written, checked and released |
| The new daemon, `recover`, `array init` and `disk delete` before the upgrade | None went ahead, and none spoilt the upgrade |
| Export from a backup of 0.2.0, made at a power cut | 11 disks |
| Random export, restore, release, adoption and write-through, with moves | 7 disks of all layouts, 4 rounds, in 2 runs |
| Durable flush and FUA before a power cut, and a detach with no host | In those rounds. One run's array also lost its cache |
| Two releases, a writer, a switch, an export and sometimes a delete, all at once | 1,560 disks. No acknowledged write was lost, but see finding 9 |
| Export under a busy guest: from the cluster, the live folder, and a copy made file by file | 144 exports. 10 copies were refused. All others were a state that the disk had, with every earlier flush |
| Delete, restore, export and release on a full array, and a release with one host's mount gone | 3 disks, once |
| An adopted volume that shrinks before it has fingerprints, and is put back | Once |

## What it found

No acknowledged write was lost unless the array had been set back or damaged.

| | Finding | Cause | After f338185a |
|---|---|---|---|
| 1 | After a reopen from an old folder, a drain succeeded although the volume kept writes that were given up. The disk could not be released | Nothing wrote the blocks that the old map lacks | Mended, but see 10 and 12 |
| 2 | `disk restore --as` took a deleted disk's name, and a reader that reconnected got another disk's data | A restore never asked for `--reuse-name` | Mended |
| 3 | A drain succeeded on an old volume that lacked 4 MiB | Only one sample was compared, and the guest had put its old content back | Mended |
| 4 | A backup that was copied twice to one place could not be exported, and nothing said what to do | It has two heads | The message says |
| 5 | A restore from the array's own folder, which has gone back, lacks drained writes without a word | It doesn't consult etcd's witness | Open |
| 6 | One bad bit on an open plain disk's volume stops `disk export --skip-bad-blocks` | The export drains first | Open |
| 7 | For that bit a drain advises a reopen, which finds nothing lost. Once the block is rewritten, the next drain still fails | One message serves folder and volume. Probably the trouble outlives its cause | Open |
| 8 | `disk check` and `disk release` of an empty plain disk take time by its size: a release of 1 TiB took 41 s | Holes are compared block by block | Open |
| 9 | With no fault, a drain that races with an attach makes the new writer's host hang up. A client that doesn't reconnect gets an I/O error, and its write lands in part | Probably the drain checks for an owner once, and its takeover then looks afresh | Open, in 2 of 3 runs of up to 250 attaches |
| 10 | A plain clone can't be reopened if it has gone back by more than a host can hold, or if one bit of its image is bad | The mending of 1 builds its log in memory, and reads the whole image | Open |
| 11 | The reopen of an empty plain disk of 40 GiB from an old folder had no end in 90 s | Hosts read its holes. It was so before the mending of 1 too | Open |
| 12 | A power cut just after such a reopen brings 1 back. It took a shim that holds the folder's writes | What undoes the writes is only in memory at first | Open |

The mending of 1 also erases the only copy of the writes that are given up, since `ID.given-up` gets only the folder's files. The reopen doesn't say that the volume is worth copying first.

## False alarms

- A clone of an image that ends inside a sector keeps that size through the upgrade, as it had in 0.2.0. Only new clones are rounded up.
- One wrong read in a first run of the races was put down to checks that shared a scratch file. With a file each, ten disks differed, and none of their writes had been acknowledged.

## Not tried

NFS, LUNs, whole clones of 0.2.0, the upgrade from 0.1.0, a restored etcd, a nearly full array, a migration's handover, and N above 1.
