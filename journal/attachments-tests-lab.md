# The lab, torture and the audit with attachments

## The problem

Every load of the lab wrote by a disk's plain name, which is now read-only. They must act as a VM manager would, with the same faults, loads and limits.

## How a load attaches

| Option | Cost | Used by |
|---|---|---|
| A process for each command | The real path, and it works with any build. It starts afresh after etcd was lost | `torture`, the audit, `isolation`, `qemu`, `single-requests`, and any load with `--programs` |
| The library, with one connection to etcd for each generator | 0.6 ms of the caller's CPU. It leaves the start of a process out of a desktop's wait | The desktops, `move` and `backlog-crash` |
| Attaching all disks before the start | Not tried: it would hide a cost of every boot | |

Programs with no `disk attach` get the plain name. `storm-small --start restart`, `qemu`, `handover` and `move` were each played once on d766f73.
There a `move` guest once lost its connection, probably to one that it had left on the same host. Guests no longer hang those up first, since only the guessing needed that.

## What attaching costs

`examples/attach_latency.rs`, in the dev profile: new clones, 16 hosts, one member of etcd, an array of 5 ms. **The machine had 32 cores and other work, at the load shown.** Each cell has two runs.

| Attaches | At once | Total, s | p50, ms | p99, ms | Load average |
|---|--:|---|---|---|---|
| 200 by the library | 1 | 10.8, 7.6 | 53, 37 | 83, 53 | 123, 117 |
| 4,000 by the library | 32 | 27.5, 20.2 | 166, 159 | 1,118, 252 | 118, 121 |
| 4,000 by the library | 256 | 20.9, 20.8 | 588, 901 | 1,281, 1,682 | 93, 141 |
| 200 by processes | 1 | 11.4, 14.8 | 56, 69 | 82, 124 | 83, 140 |
| 4,000 by processes | 32 | 31.5, 53.1 | 225, 385 | 545, 849 | 76, 163 |

So 4,000 fit into a minute even there. But one attach takes tens of milliseconds, and not a few. It asks the array for two reads and two flushes.

About 200 a second looked like one request of 5 ms after another. That guess was wrong: 2,000 attaches took 4.9, 8.0 and 4.6 s on arrays of 0, 5 and 20 ms, at a load of 160.
Each took 3.4 to 3.8 ms of the hosts' CPU and 2.9 ms of etcd's, so the busy machine is the likelier limit. 
That guess was wrong too. A release build at a load of 10 took 20.4, 20.7 and 20.7 s for the three rows of 4,000, with a p50 of 51, 171 and 118 ms and a p99 of 102, 716 and 235. A lone attach took 33 ms by the library,
and 47 ms as a process. Equal totals with so short a p99 meant a few stragglers. The stand-in array had run out of its 20,000 file descriptors, at five for each open disk, and the last attaches
waited until hosts closed idle connections after 20 s. So the totals are the lab's limit. By the p50, the cluster attaches about 600 disks a second.

The `handover` scenario, with 67 MiB dirty, had a median of 1.0 s, and 0.7 s on d766f73. That is one run of each, at a load of about 100.

## Tests whose trigger or assertion changed

All other guests and desktops only attach before they write. No test was deleted.

| Test | Promise | Now |
|---|---|---|
| Torture's checker | No ghost writes | Stricter. A write takes effect before the command that revokes its token returns, or never. One that got EPERM never does. EPERM is allowed only once such a command has begun |
| The same | No acknowledgement with too few peers | Kept. A destination's write from before the handover is excused if that sector has had its content, since A5 answers it without making a copy |
| Torture's migrations | Reads are the latest after a move | Ported to `--incoming` and `handover`. The destination writes as soon as the handover has been started, so torture can't notice `IncomingMayWrite` |
| Connections that guests leave | No stale read | Kept. Each now also tries a write once it is revoked |
| The ambush `StaleOwner` | The same | Ported. The old writer may get EPERM, so a reader by the plain name must get the new data too |
| Every ambush | | New: a last write of the old VM must fail or lose its connection |
| The end of a run | A disk that has lost all copies waits | Ported. No attach may succeed either. Only the old VM's host is asked to write, since no other has a token |
| The power cuts' `Flusher` | A flush through another host is durable | Ported to an incoming attachment |
| Torture's search for deleted volumes | Nothing is left behind | It knew them by size, and once took a host's saved logs for one. Those are now left out |
| The audit's look back | Promise 2 | Kept, with a write that must be refused and never seen |
| The audit's `too_few_peers` | Promise 4 | Its writes had come from guests that moved there, which now wait in their attach: 0 checks. The guests that are there now send theirs again: 49 checks in two episodes |

Torture used to leave three things to chance, and now plays on for them: direct writes in each half, killed commands and paused commands. The calm power cut also waits for a direct write.

## What the runs found

- A write of 372 KiB got EPERM although its first pieces had landed. The daemon now hangs up in that case.
- The audit's watcher read a chain one header at a time. On a busy machine a write-through disk's chain grew faster, and the run never ended. It now reads 1 MiB ahead.
- One audit on the mount broke "the faults have met direct writes", and nothing else. In `unfenced_and_power_cut_and_etcd_lost` the guests were off for 56 s, after 10 s in which an owner was
  unfenced, and the check's window was 61 s. That limit is unchanged, so it can fail again.

`scripts/torture-planted-bugs` ran two of the new bugs for 40 s with seed 1. `RevokedMayWrite` broke both checks of revoked writers. **`ChangeWithoutSeal` was not noticed.**

## Drains on a starved machine

`torture --seconds 30 --faults 8 --seed 5 --backend files` was confined to one core of that busy machine, once with each build. Both passed, so **the time-out has not been reproduced**.

| | d766f73 | With attachments |
|---|---|---|
| From the end of each absence until the run went on, mostly drains | 30 and 51 s | 56 and 39 s |
| The longest of those drains | Not recorded | 8.6 s |

[The earlier guess](draining-moving-disks.md#on-a-starved-machine) was that moves undo a drain. Listings every 3 s don't bear that out here: one disk went from 10.3 MiB dirty to 7.0, 5.7 and 0.7 through two moves.
A drain applied about 1 MiB a second, and the other nine disks next to nothing, so their backlogs grew to 10 MiB while they waited for their turn. At that size, a machine that is ten times slower would reach the limit of 90 s.
So the likelier cause is the backlog that a starved host lets grow. That is an inference, and nothing has been changed.

A guest's stay and patience now count from when its attach has returned, so a slow takeover no longer uses them up. Torture notes each operator's command that takes over 5 s.

An attempt to starve one disk's drain with 20 busy loops on the lab's core showed nothing, since the cluster stopped working altogether, with either build.
