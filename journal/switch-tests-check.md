# The check, the audit and torture across the switch

`check/` was ported to the new store, and took over from `audit/` and `torture`. 2a92fa1d has all three as they were.
[checking-the-new-store.md](checking-the-new-store.md) has the results, and the planted bugs.

## Changes to every episode

| What | Before | Now |
|---|---|---|
| Disks | Blank disks and linked clones | Plain and layered ones take turns. The seed, back end and N decide which comes first |
| Content | Each cell repeated its header | Seven blocks in eight are noise. zstd would otherwise shrink them fortyfold, so that no buffer filled and no block could be found in a file |
| A look at the array (P3, P7, P22) | The volume. A linked clone's only where it was written | Every block of `disk export --from`, and of the home volume. The export must also hold what a durable flush or FUA has confirmed |
| P7 | No block steps back unless the array crashed | The same for a home volume, and for an export under one head. **Weaker:** an export under a new head may step back as far as the last durable write |
| A damaged block (P33) | Might hold any of its versions | Is unreadable, or of the same moment as the rest |
| The ending | A look that failed passed | It must succeed, and so must `disk check` |
| P48 with more than N hosts dead | `recover` refused without `--abandon-hosts`, or lost nothing | It may succeed. Each disk must then wait or be current, and only a reopen gives writes up |

## Episodes whose trigger or assertion changed

All others are kept, with their limits and timing.

| Episode | Promise | | What changed, or covers it now |
|---|---|---|---|
| `failing_array`, `medley`, `restless_array`, `partings`, `stranded_logs`, `array_fails_in_reopen`, `bystanders` | P10, P27, P46 | ported | What struck a redo log strikes the folder, with or without its head. What struck a volume strikes a home volume |
| `damaged_redo_log` | P30 | ported | `damaged_folders`: blocks of any file of the folder |
| `bad_bit_in_a_note` | P30 | ported | `bad_bit_in_a_header`: the newest header, map or segment |
| `bad_bit_in_data`, `bad_bit_in_the_last_batch` | P30, P33 | ported | The block is found in a segment. The reopen needs `--accept-damage`, and the block is then written again |
| `bad_bit_put_right` | P30 | ported | Any block of the folder |
| `ring_wraps` | P2, P24, P29 | ported | `many_checkpoints`, with the same load. The bound on space needs more than 1 GiB, and is `cleaning`'s |
| `ring_fills` | P38 to P40 | ported | `long_unfenced`. Writers used to be allowed to stop, and now must go on. Layered disks must drain |
| `fence_agent`, `truthful_lists` | P39, P41, P52 | ported | A drain comes first, so that the absent host is the home writer. Only plain disks may wait |
| `host_stays_off` | P42 | ported | Reopened disks had to wait for the fence. Now they must be served, and only write-back waits |
| `rollback_folder`, `old_folder` | P12, P13 | ported | `rollback_array` and `old_array`. Files that are newer than the copy vanish |
| `rollback_redo_log` | P12 | ported | `rollback_folder`, `rollback_head` and `rollback_files` |
| `rollback_volume`, `old_volume` | P12, P13 | ported | Home volumes. `old_volume` now also puts them right, and demands every write |
| `reserve_on_a_full_array` | P28 | ported | `work_on_a_full_array`. There is no reserve to drain into. It demands reads, moves, a failover and deletes |
| `foreign_files` | P15 | ported | The files with a redo log's names are now beside the disks' folders |
| `forgeries` | P60 | ported | The guest copies batches' headers and pages of the map |
| `etcd_returns_amid_recover` | P14, P50 | ported | A paused host no longer holds `recover` up for good, so one that is killed after 16 s has ended the daemons. **Less:** guests must go on only after the earlier kills. No write may be lost, as before |
| `etcd_restored…` | P11, P49 | ported | **Weaker,** as P49 is: a drain and `disk create` had to fail. Now a clone is made and a disk deleted after the backup. The clone must keep its name, its image and its writes, the deleted disk must not be served, and `status` must tell |
| `upgrade` | P53 | kept | `upgrade_from_0_1_0`. `upgrade_from_0_2_0` is new |
| The checker's `bad_block_costs_another` | P33 | ported | The block is unreadable, where it was old. Four doctored records are new |

`damage_at_rest` and `old_files` are new too.

## Torture's faults

| Fault | Episode |
|---|---|
| `KillAndRestart`, `KillCopies`, `CrashDaemon` | `crashes`, `medley` |
| `Kill`, until copies are restored | `holders_away`; new: `long_without_etcd`, `racks` |
| `Terminate`, `Evacuate` | `orderly`, `restless_restarts` |
| `TerminateAll`, and copies in different failure domains | new: `racks` |
| `Pause`, `PauseEtcd`, `PauseArray`, `RestartEtcd`, `RestartArray`, `RestartFileServer`, `Isolate`, `CutFromEtcd` | `delays` |
| `PauseDaemon`, `CutLink` | `restless_links` |
| `PauseCopies`; `CutFromPeers` | `holders_away`; `too_few_peers` |
| `PauseOthers`, `Partition`, `Unplug`, `CutFromArray`, `StallEtcd` | new: `partitions` |
| `LongCutFromEtcd` | new: `long_without_etcd` |
| `HangMount`, `FailMount`, `VanishMount`, `FillArray` | `failing_array`, `full_array`, `restless_array` |
| `UnfencedPowerOff`, `UnfencedCrash`, `UnfencedPause`, `UnfencedCut`, and the fence agent | `long_unfenced`, `fence_agent` |
| `StaleOwner`, `GhostWrite` | new: `stale_owner` |
| `LateArrayWrite`, `HungWrite`, `DaemonCrashInWrite` | new: `late_write_back` |
| `--crowd` | new: `crowd`. **Less:** twelve hosts and one image, where torture had 15 and a new image for each fault. The cells are split through etcd's key, and not by 128 more members |
| Racing commands | new: `racing_commands`. **Less:** `image import` is not among them |
| Release, change and adopt; a name used again | new: `release_and_adopt`; `strangers` |
| Power cuts, switches, streams, all holders lost | `power_cut`, `switches`, every episode, `holders_lost` |

## The audit's episodes

| Episode | Now |
|---|---|
| `crashes`, `delays`, `too_few_peers`, `etcd_lost`, `power_cut` | The same names |
| `orderly_restart`; `owner_cut_off`, `owner_paused`; `etcd_lost_while_disks_move` | `restless_restarts`; `owner_away`; `etcd_lost_mid_move` |
| `power_cut_and_etcd_lost`, `unfenced_and_power_cut_and_etcd_lost` | new: `power_cut_and_etcd_lost` |
| `unfenced`, `unfenced_and_delays` | `long_unfenced` |
| `unfenced_in_a_row`, `unfenced_and_power_cut`, `unfenced_and_snapshot`; `unfenced_and_etcd_lost` | `power_cut_before_a_fence`; `etcd_lost_before_a_fence` |
| `snapshot`; `old_copy`; `old_copy_under_running_hosts` | `many_checkpoints`; `old_array`; `rollback_put_right` |
| The tests of its checker, and of torture's | Deleted with those checkers. `check/test_checker.py` tests the one that is left |
| `a_short_audit_finds_no_violation` | `crates/lab/tests/check.rs` |
