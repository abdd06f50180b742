# Driving attachments from a VM manager

[A later page](libvirt-facts.md) replaces the announcements, the stand-ins and the rules for resets below.

**The problem.** A disk's plain name became read-only, so every start, migration, stop, save and restore of a VM has to attach, hand over or detach. An operator can't do that by hand:
a forgotten handover hangs a guest, and a restore onto a changed disk corrupts it. [docs/libvirt.md](../docs/libvirt.md) has the result. All runs below used libvirt 11.3 and QEMU 10.0, emulated.

## What libvirt calls

This was first tried against a mock server, and then on the real one.

| Call | The hook, for each disk |
|---|---|
| `migrate`, `restore` | Leaves an announcement, since `prepare` looks the same for all three ways to arrive |
| `prepare` | `attach --as NAME`, with `--incoming` or `--after TOKEN` if announced |
| `started` | Forgets the tokens of failed restores |
| `release … migrated` | `handover TOKEN` |
| `release … shutdown`, `destroyed`, `crashed` | Replaces the token, and detaches |
| other `release` | `detach TOKEN` |
| `reconnect` | Starts the background processes again. It never fails, since that would kill the VM (read in libvirt's manual, not provoked) |

- A start can't alter the XML, so the export's name is constant. It is drawn at random for each VM: with one name for all, a second VM started during a restart of the daemon would share the first one's token.
- `release` follows a failed `prepare`. The hook still cleans up by itself. `--offline` calls only `migrate`, and hot-plug calls nothing.
- `release` has a reason only since 10.5. Guessing it would risk a handover for a source that ran again, so older versions are refused at `migrate`.
- If the reply to Finish is lost, both copies run, and without virtlockd the source keeps the disk. Destroying the target takes 10 s or more, since its monitor may hang.
- If the source's libvirtd dies after the switch, the source stays paused or is released as `unknown`, and the target waits for `handover --to`. That was run only against the mock.
- A UEFI variable store deadlocked on the mock until unchanged writes were answered (A5). It was not tried again, and neither were `--copy-storage-all` and a TPM's state, which should be kept elsewhere.

## Which token does a save file belong to?

The hook never sees the file or its path, only the XML in it.

| Option | Why not |
|---|---|
| Remember the last saved token on the host | Wrong on another host. Worse, an older file passes for the newest |
| Keep it in etcd | Works on any host, and still takes an older file for the newest |
| Write the token into the XML at `restore` and `migrate`, which are filters | A start is no filter. The files of two fresh starts are then alike |
| Use something that libvirt changes at each start | Nothing that we know of reaches the file: it has no domain id and no aliases |
| Find the open file among libvirtd's descriptors | Possible at `restore`, but not when the token has to be tied to it |
| **Set the live `<metadata>` through virsh** | Chosen |

With that *stamp*, the memory names its own tokens. The cost is a second process, since a hook that calls libvirt deadlocks. A late or stale stamp can only cause a refusal.
For a start, that process queues behind libvirt's start job, and so ahead of any save. For a migration it polls the state every 0.1 s instead: a queued call holds one of libvirt's 20 workers,
and 20 migrations at once could keep their own Finish waiting. That danger was reasoned, not provoked. Ten saves straight after `virsh migrate` could all be restored.

The stamp also travels with a migration. So the destination refuses a copy whose token is gone, and knows that an incoming token which it finds is a dead destination's, which it removes.
That makes the migration after a destination's power cut work with no command.

Three holes were found by thinking it through, before any run:

- **A restore that fails uses the token up,** though the guest never ran. A missing bridge would have cost the saved memory. The hook now keeps the new token as a stand-in until `started`. That works only on the same host.
- **A snapshot of memory has the same stamp as a save,** though the VM writes on. A stop with no save therefore replaced the token first, [and now retires it](testing-attachments.md#a-stale-snapshot-of-memory-is-restored). A restore wants the disk detached.
  The two stops that were timed took 50 and 390 ms, against a median of 56 ms for a plain detach. A snapshot and a later save in one run still can't be told apart, and `snapshot-revert` is not known to call `restore`.
- **An offline migration leaves an announcement.** Letting it expire would fail a start just after it. So with no stamp and no current attachment, `prepare` takes it for a start.

A fourth was found on rereading: a user's own libvirt runs the system's hooks too, and can't open `/run/blockpool`. The first version would have failed its VMs. No error now counts for a VM without our disks.

## qcow2 with a persistent bitmap

The destination marks the bitmap as in use before it answers Finish. That write waits for the handover, and the handover for Finish. Reading the header in `prepare` is not enough, since QEMU stores a new bitmap only in the last step.
A time-out on waiting writes would also end healthy migrations whose handover is late. So the process that watches the migration detaches the incoming token only if three facts hold: libvirt is still migrating,
the header has the bitmaps bit, and a write waits. Such a migration failed after 2.0 s in all, and the source went on. The header is read from the owner's log, which moves no disk.

A wrong guess: the first scene for this made a checkpoint that named only the raw disk, to leave it out. That left out both, and the migration succeeded.

## Figures

On 32 cores that others kept busy (a load of 50 to 140), with programs built for tests, and two disks.

| | Median | Longest |
|---|--:|--:|
| The guest's longest write, in the first run of 20 migrations | 309 ms | 390 ms |
| The same in a second run | 336 ms | 385 ms |
| In 10 more, at a load of up to 140 and with a shell round the hook to time it | 375 ms | 405 ms |
| The hook's `release … migrated`, 34 calls | 114 ms | 226 ms |
| `prepare`, 48 calls | 77 ms | 217 ms |
| `migrate`, which runs `virsh --version`, 36 calls | 32 ms | 54 ms |
| A call that it ignores, 95 calls | 7 ms | 19 ms |

The mock, which handed over at once, gave 140 to 280 ms. So most of the wait is libvirt ending the source's QEMU. The earlier hook `stopped` has no reason, and can't be used.
With the planted bug `IncomingMayWrite`, the guest reported wrong bytes in the scene of the lost reply, so the check can fail.
Post-copy, peer-to-peer, `--suspend`, a paused VM, and ten migrations with no pause between them each worked in one trial, and are not in the check.

## Running libvirt on Debian 12

Installing libvirt on the machine itself removed `qemu-utils`. So `check/libvirt` builds a Debian 13 root with `mmdebstrap`, in 28 s, and each host is an overlay of it in namespaces of its own.
To lose the reply to Finish, it relays virsh's connection and cuts it at procedure 306's reply. libvirt 11.3 names the pid file of a VM with an apostrophe in its name by the escaped XML, which broke one scene.

## Proxmox

No plug-in exists yet. This is from reading qemu-server 9.2.26 and pve-storage 9.1.26 (APIVER 17).

| Call | Command |
|---|---|
| `activate_volume` without the hint `plugin-may-deactivate-volume` | Nothing (backup, clone, resize, showcmd) |
| With it, and `PVE_MIGRATED_FROM` set | `attach --incoming --from HOST --as NAME` |
| With it, and that unset or the volume allocated by this process | `attach --as NAME` |
| `deactivate_volume` for a snapshot, with no stored token, or with a current token whose QEMU lives | Nothing |
| The token is incoming | `detach TOKEN` |
| It is current, QEMU is gone, and the configuration is on the incoming token's node | `handover TOKEN` |
| Otherwise | `detach TOKEN` |

- Store each token under `/run`. Retry failed handovers and detaches, since late ones are safe.
- The order is: the configuration moves, the target resumes, optional steps run, the source quits (polled each second), and the volume is deactivated. Expect about 1 s, plus the cleanup of conntrack and up to 10 s for SPICE.
- With local disks and `fstrim_cloned_disks`, the guest trims before that, and would stall for up to 10 minutes. Refuse that combination.
- A watcher that hands over when the configuration arrives, still locked `migrate`, should remove these waits. It is untried.
- Clone, restore, move-disk, failed starts and a failed migration's target deactivate too, hence those tests. A backup in stop mode doesn't. Backing up a stopped VM starts it paused.
- Hot-plug, import, the targets of clones and cloud-init write after an activation with no hint, so they need an attach of their own.
- `path()` is called without activation. `qemu_blockdev_options` (from machine 10.0 on; Windows pins older ones) allows `server`, `export`, `reconnect-delay` and `open-timeout`. Remote migration doesn't set the variable.
- PVE::Storage runs in a Debian 13 chroot from Proxmox's sources, with stubs for `PVE::Cluster`, `RPCEnvironment`, `DataCenterConfig`, `RADOS`, `SSHInfo` and `APIClient::LWP`. That was run.
