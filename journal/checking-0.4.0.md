# Checking what 0.4.0 added

**The problem.** [The check](checking-the-new-store.md) spoke only NBD, ran one release, lost a path only for seconds, and knew no set of desktops. It had not been played whole since 0.3.0.
A model that wrote none of the product extended it. The journal's index links the verdicts.

## vhost-user

| Option | Result |
|---|---|
| A relay through QEMU's tools, or libblkio | Not built. libblkio doesn't reconnect, so no ring would outlive a daemon, and that is the part at risk |
| **A front end of the check's own, in 300 lines of Python** | It keeps its rings through a hang-up, and carries them to a migration's destination, also with open requests |

[An earlier page](vhost-user.md#not-tried) took the check's odd offsets and several connections for obstacles. One cut in a block moved from byte 1,531 to 1,536, and up to three rings stand in for the connections.
The last buffer to be freed is the first to be used again, and is overwritten in between. So a request that is done twice shows as wrong data, or as the end of a request that is not open.

It leaves out QEMU's log of changed pages. So it could not have found the stale memory after a migration, which real QEMU showed.

## What it found at dc5e0330

| Run | Plays | Answered requests | Faults | Result |
|---|--:|--:|--:|---|
| The old episodes over NBD, seed 91301 | 121 | 1,109,746 | 1,430 | Two failed, by the check's own fault |
| The same over vhost-user, seed 40277 | 120 | 1,190,248 | 1,498 | One failed, likewise. Rings were resumed with open requests 1,081 times |
| `lost_path`, first version | 4 | | | All failed, by the product's fault |

Both long runs left out `etcd_lost_after_killed_deletes` by a slip, and `large_disks`, which was played apart over NBD and held.

**A host without its path did not read images.** Of 63 uncached reads on four hosts, 18 had no answer after 40 s. On a mount that fails, guests got `EIO`. Blank disks were not affected.
[That is fixed](any-path-to-the-array.md). The episode is now `lost_path_of_clones`, and `lost_path` has blank disks.

## Where the check had rotted

- `revoked_host` greeted hosts without a release's level, and was refused even with a valid certificate. Its own control noticed that.
- `upgrade_from_0_1_0` failed only because it ran from a copy of `check/` without `crates/`.
- `planted-bugs` edited a file from which the macro had moved, and listed a bug that no longer exists.
- `stale_owner` missed `SealSkipsLease` in four plays of four, and once more over vhost-user. It used to notice it in one of two. The likely cause is that a forced attach waits a second for the silent host, and so outlasts the lease.
  The new `stale_source` takes the disk by a handover. It noticed the bug in both plays whose hosts trust their clocks. In the third no host uses a lease for reads.
- `partitions` missed `CommitOnOnePeer` with one seed of two, so `crashes` is played for it.

## Can the new parts fail?

| Planted | Episode | Broken |
|---|---|---|
| The available ring is not rearranged | `restless_restarts`, vhost-user | P202 |
| `ReadWithoutLease`, `SealSkipsLease` | `stale_owner`, `stale_source`, vhost-user | P4, P5 |
| `ForgetBeforeFlush` | `crashes`, vhost-user | P2, P4 |
| `IncomingWrites` | `failed_migrations`, vhost-user | P16 |
| `PeerForgetsAll` | `lost_path_and_crashes` | P2, P203 |
| The next release is this one, so no floor rises | `mixed_with_next` | P205 |
| A wrapper resets a persistent desktop at a push | `desktop_sets` | P206 |
| A wrapper forces a resize | `desktop_sets` | P37, since the disks were gone. The episode now looks for them sooner |
| A wrapper skips rollbacks | `desktop_sets` | P207 |
| A wrapper drops `--dry-run` | `onlookers` | P211 |
| A wrapper leaves a clone behind | `rehearsals` | P210 |

Nothing was planted for P98, P204, P209 or P212. Over vhost-user, `stale_owner` missed `CommitWithoutPeers`, and in `too_few_peers` that bug only made a guest hang.
Each of the list's 23 bugs for NBD is noticed. `ReopenTakesBase`, `RevokedWrites` and `WriteNotSynced` show only as a wait that doesn't end.
