# Running on one LUN

**This is a trial, and no part of the product.** [trials/one-lun.patch](trials/one-lun.patch) holds all of it, and applies to 5f57fcde.
The code, the model, `check/san` and `docs/san.md`, which this page names, are in that patch. [The manual](../docs/array.md#an-array-that-offers-only-luns) says what such a site can do today.

**What was shown.** One host at a time mounts XFS on the LUN and exports it, under a SCSI reservation and a lease that its kernel enforces. On four emulated machines, gateways were
killed, paused and cut off under load, and no write was lost. A model checks the rules. `make check-san` passed once in an unbroken run, before the fixes of [the second look](#a-second-look).

**What is missing.** Two hosts with the same initiator name can both mount and write, and nothing refuses them. Root on any machine in the hosts' subnet can use the export.
The whole check has not run since the last fixes. Planned handovers stall for 5.7 to 17 s against an aim of 5. No real array has been tried. [The rest](#not-done) is listed below.

**The problem.** blockpool needs a shared mount, and many aging arrays speak only iSCSI or Fibre Channel.

## Three ways

Tried before this work, on four emulated machines with LIO and a LUN 5 ms away, under 0.3.0 and a light load:

| | OCFS2 | A layer of our own | One host exports XFS |
|---|---|---|---|
| A host dies | The array stalls for 68 to 74 s | About 1 s, by estimate | 15 to 23 s, if it was the gateway |
| A host is cut off | It resets itself with its guests, after 62 s without the SAN or 99 s without the LAN | Nothing new | No reset |
| Commands for a synced append | 3.3 | 1 | 3.2 to 3.6 |
| New lines, by estimate | None | 6,000 to 8,000: a file system | 1,200 to 1,500 |

The third was chosen. Those trials also showed that a write which was held up for 25 s lands unless its sender is preempted, and that **a reservation is not enough:** a deposed gateway confirmed a renamed head from its cache.

## Why not Pacemaker

Its stock agents were read (resource-agents 4.12, fence-agents 4.12.1), and not run.

- `sg_persist` and `mpathpersist` take over with plain PREEMPT, which aborts nothing, and release the reservation when they are demoted. Their keys are the nodes' numbers, and a node registers when it starts.
- `fence_scsi` and `fence_mpath` do abort, but their type is fixed at Write Exclusive, Registrants Only, with every node registered. Only the cluster's view then keeps two nodes from mounting. To stop a fenced node, they offer a watchdog that reboots it.
- No agent has a lease. `portblock`, `exportfs` and `nfsserver` act only when Pacemaker calls them, so a deposed server whose Pacemaker hangs goes on answering.
- It needs Corosync, and on Proxmox VE that belongs to Proxmox's own cluster.

The lease and the reservation would both have been ours to write, and little else is left.

## The rules

G1 to G5 are at the top of `crates/san/src/election/mod.rs`, and `journal/models/gateway.cc` checks them. They differ from the first prototype in six ways.

| The prototype | What was wrong | Now |
|---|---|---|
| Preempt, and then wait for the lease | Meanwhile the old gateway's writes fail, and it says so to the hosts. One `EIO` keeps a disk from draining until its host reboots | Register, wait, and then preempt. A gateway that sees another key doesn't renew |
| Exclusive Access | It admits one path | Registrants Only. Then any registration gives access, so a late one would revive a deposed mount. The mount has a multipath device of its own, with only paths that are never registered again |
| A deadline by the wall clock | That may step back. A time-out in nftables has no such fault, but counts from when it is set, so a pause after the read would lengthen it | A timer that is started before the read and put to use after it, and the deadline too |
| A read of the LUN renews | It doesn't show whose the reservation is | READ KEYS and READ RESERVATION |
| etcd was to hint | A site needs its array before it has an etcd, and to recover one | The hosts of etcd's members are pinged directly. A gateway that most of them hear evicts its challengers |
| A handover waits for the lease too | 4.5 s of a target of 5 | The gateway changes its key to one that says it has resigned. A release would admit every deposed host |

**NFS 3, and not 4.2.** The dead gateway is itself a client, so version 4 would wait out its whole grace period, of at least 10 s. A host that missed that period would lose its locks and get `EIO`. The price is that holes can't be punched. This was reasoned, and not measured.

**A host that is itself a VM is refused** unless the operator vouches for it. The model finds a late answer if both clocks stand still, and no rule without a clock was found short of a request to the LUN for each answer.

## What the machines showed

- **A host that boots while the LUN is reserved sees a disk of size 0,** since LIO refuses it READ CAPACITY. It won each election and failed. By the standard, an array also refuses it the cache's mode, and Linux then sends no flushes. Each registration is now followed by a rescan.
- **XFS reads `xfssyncd_centisecs` when it mounts.** Set just afterwards, it had no effect for 30 s, and one recovery took 15 s, for a stall of 26.9 s. Set before, the same scene stalled for 11.5 s.
- Loading the modules during a first takeover took 7 s on a saturated machine, long enough to draw challengers. They are now loaded when the service starts.
- The model's first two counterexamples were its own faults: it let a deposed host mount without access, and register a path twice.
- Found by reading, and never seen: if `rpc.mountd` is slower to start than the NFS server, the kernel calls every file stale. The gateway now waits until it listens.

- A gateway that had been paused waited 216 s for its own mount. The likely cause is that its client's connection had the floating address as its source, so that no reset could reach it. Such connections are now ended. The stall was seen once, and not in the few runs since.
- One machine's network card hung for good, with a virtio transmit time-out. The others evicted that host each time that it challenged. The rig now gives QEMU room for a second core, in the belief that this keeps the guest's memory barriers.
- Beside the daemons, writers without a rest left etcd no time on one emulated core, and twice a starved gateway was deposed without a fault. So the full load runs without daemons, and the service has ten times the daemon's weight.

## Figures

`check/san/run`, with debug builds, on a machine whose 32 cores had a load of 80 to 170. Each figure is one run's longest wait for the array on the other hosts, in seconds.

| Scene | Files only | With daemons | The aim |
|---|---|---|---|
| `handover` | 7.5 | 16.2, 16.5, 15.8 | 5: **missed** |
| `power-loss` | 13.4 | 20.9, 17.4 | 25 |
| `pause` | 12.3, 14.5, 13.1, 14.1 | 19.6, 17.2 | 25 |
| `lan-cut` | 11.5 | 16.2, 12.4 | 25 |
| `san-cut` | 14.5 | 20.4 | 25 |
| `service-killed` | 16.5 | 34.6, at a load of 170 | 25: **missed** |
| `service-hangs` | 8.8 | 10.8 | 25 |
| `path-cuts` | 15.6 | 14.8 | |

Of the handover's 7.5 s, standing down took 0.9, the election 1.3, mounting 2.9, and starting the NFS server 1.6. A disk with durable flush waited up to 29 s, and 60 s in the run that missed.
An ordinary disk mostly waited under 2 s. It waited as long as the array in some runs in which the gateway's whole host failed, as it must if that was its peer.

With the nftables rules flushed on the old gateway, the scene `deposed` fails: that confirms the renamed head.

A synced write of 64 KiB took 3.27 commands as an append and 3.13 as an overwrite, and 1.81 with 16 at a time. Those include the gateway's four commands a second. The gateway received 1.01 times its size, and sent 1.08 times.

## A second look

**The unbroken run** took 33 minutes, with a release build on 5 cores, while the machine's load was 25 to 170. It read back 9,218 writes without daemons and 6,612 with them, and `xfs_repair` found nothing.

| The array's longest stall, in seconds | `handover` | `power-loss` | `pause` | `lan-cut` | `san-cut` | `service-killed` | `service-hangs` | `path-cuts` |
|---|---|---|---|---|---|---|---|---|
| Files only | 6.8 | 14.9 | 13.4 | 13.1 | 15.8 | 15.0 | 8.3 | 15.8 |
| With daemons | 9.7 | 16.0 | 17.3 | 13.2 | 18.2 | 21.1 | 13.2 | 15.5 |

**Two mounts, which is not fixed.** hv1 and hv2 were given one initiator name, as hosts cloned from one image have. hv1 was paused with its service stopped, and hv2 took over and synced a file.
Then hv2 was paused and hv1 resumed. It synced a file of its own on its old mount, where it didn't see hv2's. The array knows a path by the initiator's name and the session's number, so hv2's key admitted hv1.

**Six faults were fixed.** Each test failed without its fix, and passes with it.

| The fault | The fix | The test |
|---|---|---|
| After `nft flush ruleset`, a deposed gateway whose service hung confirmed the old head | The lease's rule marks packets, and a filter of `tc` drops those without the mark | `deposed`, which now flushes the rules too |
| After `exportfs -ra` on the gateway, reads failed with `EACCES` | The export is also in `/etc/exports.d` | `reloads` |
| A gateway whose paths refused all data stayed in office | It reads a block each second, and stands down after 20 s without one. The stall was 35.9 s | `paths-on-standby` |
| So did one whose NFS server had been stopped | It looks at the number of threads | `nfs-stopped` |
| A service that was stopped left its own client connected from the floating address, the likely cause of the wait of 216 s | The connection is ended when the address is given up | `service-stopped` |
| A host that knows no etcd, as after a failed `join`, took itself for wanted, and as gateway would evict every challenger. Found by reading | It is never wanted | A unit test in `hints.rs` |

Those five scenes, `full-lun`, `reboot` and `handover` then passed in one run without daemons, with 4,416 writes read back. CI's scene passed through nextest, in 110 s.

**These held, once each:** a full LUN whose gateway moves; an orderly stop and a new boot of the gateway, with a stall of 5.7 s; `init --lun` run again after a power cut just past the formatting;
and a host without the LUN, which joined, made a disk, and waited 11 s while the only candidate's service restarted. The last two have no scene.

## Not done

Before it ships:

- Refuse a candidate whose initiator name another host has, also if it gets the LUN after `join`. READ FULL STATUS names each key's initiator. The model assumes that paths differ.
- Export only to the site's hosts. Guests that are bridged into the hosts' subnet can read and write every disk. A host mounts before it joins, so `join` has to prove its token to the gateway first.
- Run `make check-san` whole on the last fixes. Its new scenes have not run beside daemons.
- Meet the 5 s of a planned handover, or measure it on real machines. The stall of 34.6 s after a killed service was not seen again, and is not explained.

Also open:

- No real array, Fibre Channel, or ALUA with paths that differ. Such paths are sorted into two groups once, when the table is made.
- The rig's systemd has none of a distribution's own units, so `reboot` shows little about the order of a real shutdown. `init` was not interrupted inside `mkfs.xfs`.
- By reading: if the host of an interrupted `init` is lost between reserving and formatting, no other can use that LUN until its reservation is cleared, and the manual has no step for that.
- By reading: without its nftables rules, a deposed gateway whose service hangs still answers ARP, and can draw hosts away from its successor. They wait, and get no answer from it.
- A write that one path has given up on, and that lands after its repeat by the other, is left to the initiator, as with any multipath device.
- Throughput, and recovery after a load that fills the log. The emulated machines manage a few dozen writes a second.
