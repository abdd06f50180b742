# Naming the writer: attachments

## The problem

A write can lie in a paused host, a socket or a relay while its VM is started elsewhere. The daemon used to guess which client was the right one. The record counted
first writes, hosts compared counts of writes, TCP clients had to show signs of life, and process names told tools from relays. Each fix had a case that defeated it:
[a shared relay](ghost-write-past-idle-connection.md), [one that reconnects](reconnecting-relay-overwrites.md), [a silent source](silent-source-is-overwritten.md).
Seven known issues lost data that way. The worst case was not even listed. When libvirt loses the reply to a migration's last step, it runs both copies. The disk then changed hands
60 times in 8 s, and both guests lost synced directories.

In all of these the host sees the same bytes as in a case where it must do the opposite. The missing fact is which copy the manager means, and only the manager has it.

## The decision

Only a command changes who may write. [R10 in the design](../docs/design.md) has the rules A1 to A6. They were checked in [a model](models/attach.cc) before any code was written.
The names in brackets are its planted bugs, each with a counterexample.

| Option | Why not |
|---|---|
| One more heuristic | See above. Counting every first write closes the relay's case, but makes first writes [wait for etcd](first-write-waits-for-etcd.md) |
| The destination's first write takes the disk | The manager may resume the source without telling anyone (`first_write_promotes`) |
| A source that stops hands over | It may have run again first (`detach_promotes`) |
| Detaching the source removes the incoming token | After a good migration the destination would lose the disk for good (`detach_removes_incoming`) |
| A new incoming token replaces the old | That may belong to the only copy that runs (`incoming_replaces`). The price: a dead destination's token must be detached |
| Commands name a host or a VM | A late hook then detaches a later copy, or hands over a migration that fails (`detach_by_name`, `handover_by_name`) |
| A token is good on any host | A reconnect must end the connection before it, and only one host can do that alone (`any_host`, `older_stays_open`) |
| Every incoming write waits | QEMU rewrites a UEFI variable store before the migration ends, which would deadlock. So unchanged bytes are answered |

## Which swap carries a change

The model's store changes its head in one step, after the seal. This log's takeover has two swaps, one before the seal and one after the copy.

| Option | Swaps for a start, and a handover | |
|---|---|---|
| Always the first | 2, 2 | The record shows a token as gone while its host can still commit, so a repeated command can't trust the record. Not built |
| The first if nobody can write, otherwise one of its own after the seal | 2, 3 | Built first, and not kept. A swap posts a notice on the array (R35), and two of them took 0.77 s on an array of 50 ms, where a test allows a handover 1 s |
| **Any swap that is due anyway, once it is safe** | 2, 2 | Chosen. After 1 s the change gets a swap of its own, so a disk whose takeover is stuck on the array can still be detached |

So a token that the record lacks can land no write. Any host may answer a repeated command from the record alone, and a swap of unknown outcome needs no case of its own.

## What the model left out

- **Numbered writes on the owner itself.** It holds new writes and lets the numbered ones commit before it swaps. Otherwise one could appear after the next VM has read that block (`ChangeBeforeCommit`, `WritesDuringChange`).
- **A numbered write whose host is deposed** may have been recovered. EPERM would be a lie, so its connection is closed. The daemon first missed the same case for a write that it cuts into pieces, and torture found that.
- **A late request.** Comparing the attachments with those that the command has read is not enough: an incoming token that comes and goes leaves them as they were. So the record counts the changes.
- **A request that nobody waits for** would revoke a running VM whenever the disk can next be served. So a host forgets each after 5 s, and the command repeats it.
- **A revoked flush** succeeds, as the rule says, except with durable flush. There it would claim that writes are logged.
- **Forwarded reads** carry the count of changes, so a revoked connection learns of that from the owner, even without etcd.
- **Peers.** Keeping them for as long as a disk is attached would make every stopped VM's disk need a reopen after a power cut. They are kept until the VM connects, or for 60 s.

## What it costs

- A reader by the plain name no longer takes the disk from an attached host after 1 s of a broken link. It waits until that host's lease has lapsed. In return a backup [can't stop a guest](backup-stops-writes.md) any more.
- A reconnect after a daemon's restart takes the disk back at once, and not at its first write.
- The storm model's desktops attach, and that counts as waiting and as a stall. The model has no process start and no notice on the array, so a real attach takes longer.

| Row of [the scoreboard](../docs/scoreboard.md) | Before | After |
|---|--:|--:|
| `storm-cold`, p99 wait | 12.7 s | 12.6 s |
| `burst`, p99 wait | 1.33 s | 2.10 s |
| `burst`, writes not taken | 19.7% | 23.4% |
| `burst`, unfair | 8.8% | 11.4% |
| `burst-wide`, median wait | 0.80 s | 0.96 s |
| `workday`, p99 wait | 11.9 s | 7.3 s |

The causes were not traced. A desktop's script now begins only after its takeover, which shifts the load. That is also the likely reason why the p99 of single requests fell by up to 60 times in
`workday`, `burst`, `moves` and others: the wait has moved into the attach, and is no gain.

## What failed

- The first version checked the array again when the VM connected, a moment after its attach had read it. A test of the reads in flight caught that: 29, where 28 are allowed.
- With attaches, the simulator no longer found three planted bugs often enough. `SwapAssumedFailed` needs a host with no reason to swap again, so its scene now outlasts the 5 s.
  `LeaseFromAnswer` fell from 12 of 161 seeds to 2 of 500, because a guest that waited for its attach filled its reader's queue. `GapCoversInherited` needed a busier guest.
- The first port of the burst attached all disks at one moment and drew its tokens from the run's dice. Three tests of pacing then failed, such as with a fairness of 0.898 against 0.9.
  The burst now has its old workload again, and the one run that was compared gives the old figures to the last digit. But those limits lie within the noise: over six seeds that fairness was 0.895 to 0.906 before attachments,
  and 0.893 to 0.903 with the first port.
- Seed 536872106 failed a check that was wrong. A host had posted its log, the power was cut, and a reopen had just been swapped. The check imagined the loss of etcd and of the one host that knew, and demanded the reopened state.
  Nothing could show that reopen, and nobody had read the disk since. Until a reopen has ended, a saved log may now give any state since the last drain or logged mark, as it may just before the reopen.

## Tests

The simulator's manager (`sim/src/trial/manager.rs`) starts, restarts and migrates VMs in every seed. In two thirds of the ordinary seeds its commands are late or repeated, sources resume, VMs run twice,
and relays hold writes. Seeds of the scene `Mishaps` find each of these:

| Rule | Planted bugs |
|---|---|
| A1 | `ChangeWithoutSeal`, `ChangeBeforeCommit`, `WritesDuringChange` |
| A2 | `LateAttachCounts` |
| A3 | `OlderConnectionStays`, `HungUpWritesStay` |
| A4 | `RevokedMayWrite` |
| A5 | `IncomingMayWrite`, `IncomingWriteIsDropped` |
| A6 | `DetachHandsOver` |

It doesn't play `--after`, `--as`, or a detach that the command swaps itself. Its guests get about a sixth fewer answers in a seed, since they send nothing while they attach.
It now reads the chain once for each imagined loss of etcd, and 1,750 seeds of six kinds take 88 s of CPU where they took 121 s.

In the corner tests, `Rig::connect` now attaches first. These changed beyond that:

| Test | Change |
|---|---|
| `ghosts::no_ghost_write_lands_while_the_first_writer_stays_connected` | Passes. The same pause and order of writes, with an attach at each start. The idle connection's write gets EPERM, and the last start has a connection of its own |
| `ghosts::…_that_was_idle_at_its_hosts_last_count`, `…_hangs_up_before_its_count_is_confirmed`, `…_on_another_client_…` | Counts are gone. Now `…_after_the_first_writer_has_hung_up`, `…_if_the_answer_to_a_swap_is_lost` and `…_on_a_destination_that_was_idle_…` |
| `backups::a_backup_leaves_the_disk_with_a_silent_guest` | Passes |
| `backups::a_moved_vm_that_only_reads_…`, and the moving guests in `shutdown` | The VM moves by `--incoming` and a handover |
| Readers on other hosts in `backups`, `membership`, `moves`, `redo_log` and `shutdown` | They use the plain name |
| The simulator's scene `UnseenGuest` | An attached disk can't be deleted, so the operator detaches it, and the unseen client is a reader |
