# The last check of 0.4.0: libvirt, upgrades and the package

**The problem.** CI runs neither real libvirt nor the slow scripts, and much had changed since they were last played. Upgrades from 0.1.0 and 0.2.0 were tested on kept archives
and made-up records, and only one script upgraded a whole site of 0.3.0. A model ran this check, and judged each failure. The machine had 32 cores and a load of 40 to 270.

## Results

| Check | At dc5e0330 | At 422350e9 |
|---|---|---|
| The scenes of `check/libvirt` | 21 of 21 | 21 of 21 |
| A write's wait in 20 migrations, median and longest (limit 500 ms) | 336 and 437 ms | 284 and 325 ms |
| The scripts under real libvirt | 123 of 123 | 123 of 123 |
| The scripts of `make check-more` | 63 of 66 | 75 of 76, with the upgrades below |
| Upgrades with every byte compared | 8 of 8 | 8 of 8 |
| The package, and two storms on it | No wrong read or error | The same |

A known issue's script counts if it fails with its symptom. None of them has begun to pass. The scripts ran on release builds, where `make` would give them debug builds.
A debug build from between the two commits played 6 scenes and 36 of the scripts.

## Upgrades

| Option | Result |
|---|---|
| The lab, with an old program as its hosts | Not built. The lab writes today's configuration, so it would miss an old package's files and certificates |
| **Each release's own package, on the manual's three hosts** | The script reads the upgrade's commands from docs/upgrading.md. `apt` and `systemctl` are stand-ins around dpkg and the real units |

The old release makes every kind of image, disk and snapshot that it has. Guests write, zero and trim at any offset, on two hosts in turn, and do the same to a twin of each disk.
After the upgrade everything is compared with its twin: through each host, and as exported from the array. That is repeated after more writes and a restart, and each disk is compared once more as a released volume.
One flipped bit in a volume fails the script.

| From | Images, disks and snapshots | Played |
|---|--:|---|
| 0.1.0 (5d7203d) | 8, of 160 MiB | After a drain |
| 0.2.0 (d766f73) | 9, of 192 MiB | After a drain, and without its etcd. A copy of the array with flushed writes of a running VM is exported too |
| The preview (f518cb3a) | 22, of 568 MiB | With no drain, and after a power cut that left flushed writes only in the logs |
| 0.3.0 (413b4366) | 22, of 568 MiB | The same, and without its etcd |

No byte differed. The manual lacked one sentence: its last step waits until `status` is OK, which never comes while disks wait for a reopen.
Not played: an array on NFS or with reflinks, disks of real size, and a chain of upgrades through several releases.

## The package

Three containers of Debian 12 had real systemd and apt, and no checkout. They were set up from docs/getting-started.md, with 512 MiB each and an emulated CPU. Then:

- A Linux guest wrote a file on a clone, and had the same file when it booted on another host.
- 30 desktops of one set read their 64 MiB at once, wrote, and read again. All were right, also on the array after a drain.
- The lab's `storm-small` ran 100 desktops on four hosts of the installed program: 509,200 reads, none wrong. Its waits say little on so busy a machine.
- `apt remove` left no process.

`cargo install --locked --git URL blockpool blockpool-lab` worked from a clone of dc5e0330 with one small fix, and so did the README's lab on those programs. Without the packages' names cargo refuses.

## What failed

| What | Cause | Outcome |
|---|---|---|
| `relayed-reader-of-0-3-0-mixes`, in 4 runs of 40: a wrong answer | 0.3.0 deletes its note of that reader if its sweep runs while it stops | **Open,** as `reader-that-0-3-0-forgot-mixes`. See [the notes of 0.3.0](pinned-names.md#the-notes-of-030) |
| `jitter-starves-logging`: writes stayed unlogged for 56 and 31 s | The product. Its control had 8 s at the same load | [One floor for all hosts](one-floor-for-all-hosts.md) has fixed it: 7 s |
| `resignations-fill-array`, in 2 runs of 3 | The script. An owner without its path now logs and cleans, and a round of cleaning takes the last room for a moment | See below |
| An orderly stop warned that the writer process had ended | The product warned of every end, also one that it had asked for | Fixed, with `orderly-stop-warns-of-writer` |
| `spare-copies-fill-array`, in 1 run of 13, with that debug build: a flush on a nearly full array took over 20 s | By reading, idle disks are asked for their slack only every 20 s, and a refused batch doesn't hurry that | **Open,** and in the known issues |
| `long-upkeep-of-closed-disk-never-ends` once could not set its scene, at 422350e9 | Unknown. Its disk was not closed 30 s after a drain, on an array that writes 0.6 MiB a second | **Open.** That part passed in 5 further tries, and the whole script in one |

**`resignations-fill-array`** failed if it ever saw less than 1 MiB free. The first guess was that the lost path's bug had come back. But with no fault at all, the least free room in three runs was 0.3, 1.1 and 1.2 MiB,
and with the fault 0.3, 0.7 and 2.9 MiB. It lasted under half a second, and the reserve stayed whole. The script now fails if the array stays full for 3 s, or if the reserve loses a file, as both did in the bug.
It fails if another program fills the array. It was not run on the commit that had the bug.

**The closed disk.** The guess was that cleaning had begun before the guest left, since a disk stays open until its work is done. A guest that stayed 8 s longer did not show that.
