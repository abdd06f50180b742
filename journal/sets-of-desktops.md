# Sets of desktops, and rehearsals

## The problem

A model-made trial of 0.3.0 as a new administrator found setting up easy, and most later jobs in need of a script. 200 desktops were 200 names to type.
A rollout went by image, so it took the master VM along, and it had no dry run and no way back. Nothing showed what took room on the array.

A storm on an image that nobody had booted was four times as slow as one after a single boot: a p99 of 11.5, 10.0 and 11.5 s against 2.63, 2.38 and 2.62 (`storm-head --sample 8` on real processes, a prototype on 413b4366).
The manual asked for that boot, and nothing made it or noticed its lack.

## Which disks are in a set

These options were weighed, and only the last was built.

| Option | Why not, or why |
|---|---|
| A field in each disk's record | An older program drops it when it writes the record again, as its hook does at each shutdown during an upgrade |
| A list of disks in the set | It must change together with each clone and delete, in etcd and on the array |
| A mark in the disk's random identity | It is exact and needs no storage. But a desktop that is restored from a backup gets a new identity, and would drop out |
| **By name: `NAME-0001` up to the count** | A set is four values. It refuses to grow over a name that is taken |

By name, a disk that somebody makes in a gap joins the set. It has no auto-reset, and that alone decides whether a push or an unforced delete may discard a disk. So the set adds no rule for safety.
A desktop has auto-reset in its first head. Switching it on afterwards would leave persistent desktops behind an interrupted command.

etcd has the set, and orders its changes. The array gets a copy with the same version number before any disk is made or reset, and `recover` takes the highest.
The array alone would need no step in `recover`, but its notices have no compare-and-swap, so two commands could each write the same version.

**A rollback doesn't swap the two images.** Repeating an interrupted one would then push the bad image again. It sets the image to the previous one, and leaves the previous one as it is.

**A set grows back over its old names.** The rule for reused names (R33) would ask for `--reuse-name` at each such resize, and that would soon be typed by habit. So the command asks every host for readers, as the Proxmox plug-in does.
The option is needed only while a host is silent. That is one question for each name and host, which has not been timed on many hosts.

## Two commands on one set

At first a command only looked at its end whether the set had changed. With 600 desktops, a rollback during a push succeeded, and the push then took 472 of them to the bad image.
A push during a growth left 472 on the old image, and a delete during a growth left 469 disks in no set.

A lock on the set would make a rollback wait for the push that it is to undo, and would need a lease for commands that are killed. So there is none.
A push asks before each desktop whether the set still has its image. A push or a growth that finds another image at its end takes the desktops there itself.
A delete or a shrink looks for new desktops before it lowers the count. One that is made between that look and the change is still left in no set.

A delete also asks the guard about all desktops before it deletes the first. A persistent set always needs `--force`, so a slip of the name used to delete every desktop that was off, and then fail on those that ran.

## With 4,000 desktops

`blockpool-lab up` with four hosts and the stand-in array (5 ms, 20,000 ops a second), a development build, no desktop running, and 32 cores at a load of 70 to 120. So these are upper bounds.

| Command | Seconds, each run |
|---|--:|
| `create` | 14, 24 |
| `list` | 0.11, 0.17 |
| `push --dry-run` | 0.17, 0.15 |
| `push` | 69, 67 |
| The same push again | 0.9, 0.6 |
| `rollback` | 70 |
| `resize` to 2,000, and back | 13, 12 |
| `delete` | 32 |
| `df` | 4.6 |

A forecast comes from the heads that etcd has witnessed, which is one read. It can be wrong about a disk whose head is newer, or that a saved VM only reads. The guard judges each disk again, and a push ends by saying where the set stands.
A push is the reset of 0.3.0, 64 disks at a time. Each is a chain of requests, and one alone took 0.5 to 0.7 s at a load of 65, so that chain bounds a push first.
Four pushes at once, to sets of 500, show what more at a time would give. Each row is one run. The time of processors is from `/proc`, in ms for each desktop.

| At a time | Desktops a second | etcd | The stand-in array | The hosts | The command |
|--:|--:|--:|--:|--:|--:|
| 64 | 85 | 13 | 6 | 9 | 3 |
| 256 | 154 | 11 | 6 | 7 | 4 |

4,000 in 15 s would be 267 a second, and three cores of etcd. So that probably needs fewer requests for each reset too. These runs are from before a push asked for the set at each desktop, which is one more read.

## The rehearsal's clone is no disk

A real clone would need a name, an attachment and a delete, and a killed command would leave all three behind. Hosts record a reader of the image's own export just as well.
So QEMU reads that, and writes to a qcow2 overlay in a file with no name. The kernel ends QEMU with the command.
QEMU's own `snapshot=on` has clusters of 64 KiB, and would read the neighbours of each small write into the trace. The overlay has clusters of 4 KiB.

| Guest, under emulation | Firmware and bus | Trace | Ended |
|---|---|--:|---|
| The tests' busybox | A given kernel, virtio | 1.6 MiB | Idle, after 4 s of reads |
| Its kernel on an EFI partition | UEFI, found from the partitions; SATA | 15.9 MiB | Idle, after 11 s |
| A Debian desktop with SYSLINUX | BIOS, virtio | 372 MiB | At the limit of five minutes, still booting, at a load of about 95 |
| The same with no boot loader | BIOS | None | Refused after two minutes, with 512 bytes read |

The Debian guest read nothing for 14 s while it unpacked its kernel, so the default of 30 s has little slack under emulation. KVM and Windows are untried.

## What failed

**The first rehearsal of Debian left a trace of 4 KiB.** The first guess was that the boot loader's reads had passed for a backup. The saved boots showed otherwise.
The old image had just been deleted, and that command reads the first block of every disk to find overlays. Those five reads counted as five boots. With four boots a block needs two votes, and the rehearsal had one.
They weren't dropped as too short, since the usual length is the second longest boot's. The keeper now drops any boot of under 256 KiB. In the pool's test, a boot after a restart waited for 2,966 of its 3,000 reads, and now for under 100.

## A note in `status`, and no warning

A warning makes `status` exit with 1, which wakes somebody. An image that holds data is never booted, so its warning would never end, and scripts that wait for a healthy site after a clone would hang.
So it is a note. `desktops create`, `push` and `rollback` print a warning.
