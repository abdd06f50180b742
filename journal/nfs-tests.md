# Testing on Linux's NFS

**The problem.** The file back end was tested only on a local file system, where every host shares one cache and a write
ends with its process. An outside audit showed, on Linux's NFS, a new disk that served a deleted one's bytes. The kernel
that CI runs on can't be assumed to have an NFS server, so the tests bring a kernel of their own.

## The machine

| Choice | Options | Chosen, and why |
|---|---|---|
| Its files | A ramdisk with copies of each program and its libraries; or this machine's root over 9P, under an overlay | 9P. Any script, tool or build runs unchanged, and nothing is packed before a run. It costs a second kernel package, since Debian's cloud kernel is built without 9P |
| The hosts | A machine each; one NFS client with `nosharecache` mounts; or a network namespace and host name for each mount | Namespaces. The server lists each as a client of its own, and each connection can be cut. Separate machines would also allow a real power-off, at a boot and a core each. Not built |
| The scenes | Shell; or the end-to-end test program, run again inside | The test program, which already has a client that checks every byte |
| Late writes | Drop the client's packets; or a relay that holds back only its long RPC calls | The relay. A client has one connection, so dropped packets silence the host on the mount too, and a power-off would then be fair. `nfsctl hold` keeps the first for scripts |

## What was slow

All figures are single runs under emulation, on a machine that other builds were loading.

- Every first write took 50 s. I blamed missing entropy, which the kernel's log did complain of; adding it changed
  nothing. It was lockd's grace period, which is separate from NFSv4's and holds up file locks. Ending both gave 0.7 s.
- The emulated CPU's model hardly matters: 400 writes of 16 KiB took 1.05 s (Nehalem), 1.22 s (Westmere, with AES), 1.07 s
  (`max`) and 1.17 s (`qemu64`).
- With address randomisation off, QEMU can reuse a program's translation: `disk create` fell from 0.86 s to 0.41 s.
- One machine with three cores hung, with two of them spinning and an empty kernel log, in about 25 such boots. The cause
  wasn't found. The tests use one core a machine, and get their speed from several machines.
- Ten scenes in one machine took 533 s on NFS 4.2 and 508 s on NFS 3 (16c0ffd).

## What the scenes found

Against the programs of 5d7203d, on NFS 4.2, eight of ten fail:

| Scene | With 5d7203d |
|---|---|
| A daemon killed with writes in flight, left down or started again | Its host is given to the fence agent. The scene's agent cuts no power, so the late write then lands over newer data |
| Delete and create; an image replaced | A `.nfs…` file is left |
| A new disk under a name just freed | Serves the deleted disk's bytes |
| Release, grow, adopt | Reads past the old size fail |
| A missing mount | `.sessions` is made under the bare mount point |
| A full export | `disk delete` hangs |
| Moves; the server loses power | Pass |

With the marker and the writer process in place, one fault was left. On a bare mount point `disk delete` retired the
disk, and only then failed for want of the array, so a command that reported failure had destroyed it. Every removal now
looks for the marker first.

## Torture in the machine

At its usual pace (`--seed 11`, four cores) `torture` failed `Recovers`, in both runs. The cores
were never idle, etcd's three members took half of them, and in one run guests gave up and restarted elsewhere 740 times
in about three minutes, so one disk's takeovers kept overtaking each other. `--slowdown` slows the guests' clock, and no
limit of the checker's. The failure still says something: while a takeover takes longer than a VM manager's patience,
that disk may never be served.

With `--slowdown 25` it got through five faults and 24,804 requests with no wrong byte, and then failed `Recovers` too. A
host was killed and started again, and the takeover of its disk said "the session's holder doesn't answer" until the run
gave up. The likely cause, not confirmed: the lab kills the writer process too but keeps the boot id, and on NFS such a
disk waits for a reboot. Pretending one, as the lab does on its FUSE mount, is sound only once the kernel has sent that
client's last writes.

The lab now does pretend one. That can put a late write on a newer one and so fail a run, but it can't hide a fault. The same seed
then recovered from all five faults, with no wrong byte in 22,558 requests. It still failed `Recovers`, at the very end: after the
whole site had been restarted, one NBD handshake took longer than the checker's 3 s, while etcd's members were still finding each
other on the emulated cores. The limit was left as it is and the run was not repeated, so `torture` has not passed on real NFS.

With R23, `torture` has still not passed there. All three runs have `--seed 11 --slowdown 25 --seconds 30`, on a machine that other work was loading.

| Build | Emulated cores | What happened |
|---|---|---|
| Before R23 | 4 | The cores were never idle, and etcd took half of them. Hosts lost their leases with no fault, and the run failed `Recovers` after two faults |
| With R23, and etcd on one thread (`GOMAXPROCS=1`) | 6 | It recovered from seven faults, among them two owners that nobody fenced, with no wrong byte in 70,723 requests. It failed `Recovers` where the last one had: after the restart of the whole site, one handshake took over 3 s. The power cuts were not reached |
| The same, optimised, with the change below, at twice the outside load | 6 | etcd stopped answering before the first fault |

No disk went unserved because its takeovers overtook each other. The slow handshake waits for etcd: with no load at all, 32 handshakes right after a restart
of everything took 0.1 to 3.1 s. I guessed that a host loses the time by giving up on a member after 0.8 s and connecting to the next, and
let it take the first member's late answer. Handshakes then took 0.3 to 3.2 s, so that change was dropped. The daemon waits 30 s for etcd in a handshake, and
the checker's 3 s are there to notice a paused host. They are unchanged.

## Failing over without a fence

`scripts/time-failover`, from the end of the dead owner's lease until its last disk has served a read and a write. Each disk has 100 MB unapplied. The target is 5 s.
The lease ends 2.3 to 2.9 s after the death. Up to a second of each figure is the takeover's wait for a fence.

| Storage | Disks | Each run |
|---|---:|---|
| The slow mount | 4 | 1.29 s, 1.30 s |
| The slow mount | 16 | 1.56 s |
| NFS 4.2, on four emulated cores | 2 | 4.0 s, and 2.9 s with an optimised build |

## Tests that skip

A test without namespaces printed a line that the test runner hides, and passed. `Ability` now writes past the runner,
and fails with `CI=true`. `torture` asks it too, and its tests check that the report says `cuts`.

**Three runs of seed 253942969 on NFS 4.2, at fef1b8e,** on a busy machine, showed no wrong byte. With the debug profile and 4 cores, etcd starved for three minutes, and `Recovers` broke.
With `--slowdown 100` the guests' patience outgrew the checker's. With the release profile, 6 cores and `--slowdown 25 --seconds 30` it passed to its end, with 8 faults, the loss of etcd and four power cuts.
