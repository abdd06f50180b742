# The check of the promises, while there was a redo log

The results that check/README.md had at 2a92fa1d. [checking-the-new-store.md](checking-the-new-store.md) goes on from there.

## Can it fail?

- `check/test_checker.py` has 29 doctored records, each with a twin that is right. `make test` runs them.
- `check/planted-bugs` plays episodes on hosts with one of the simulator's planted bugs. Before attachments, two runs each noticed 14 of its 17. `SwapBeforeCopy` was never noticed, and
  `CommitOnOnePeer` only once. The other three that were missed have had their episode or the guests changed since, and were then noticed twice each.
- `RevokedMayWrite`, `IncomingMayWrite` and `IncomingWriteIsDropped` were added with attachments. `vms_run_twice` and `failed_migrations` noticed each in its one play.

## With attachments

Each of the 86 episodes was played at least once, in 95 plays with seeds 1 to 3 on a very busy machine, while the programs still changed. No read was wrong. Three episodes broke a promise, each by one of the README's known issues.

| Episode | Promise | How |
|---|---|---|
| `too_few_hosts` | P45 | [A dead, unfenced owner's disk was not read](too-few-hosts-to-read.md) |
| `shutdown_amid_moves` | P43 | [A disk needed a reopen](open-connection-needs-reopen.md), with nothing lost |
| `power_cut_without_etcd` | P35, in 2 plays of 2 | Disks went back by about 15 s, [after a move](half-moved-disk-is-never-logged.md) and [after their owner's crash](orphaned-mirror-is-never-logged.md) |

After the last fix, all 86 were played again with seed 1401 on a release build. No read was wrong, and only `too_few_hosts` (P45) and `power_cut_without_etcd` (P35) broke a promise.

## At f928403

Four full runs (seeds 2 to 5) and 42 more plays, on a busy machine, had 1,123 faults, 6,191 moves and 3,349,234 answered requests. These episodes break promises, and the other 27 never did.

| Episodes | Broke in | Promise |
|---|---|---|
| `holders_lost`; `full_buffers` | 5 of 7; 1 of 4 | P33 |
| `etcd_lost_and_owner_killed`, `…_failover`, `…_new_mount`, `…_array_errors`, `…_array_restart` | 20 of 20 | P14 |
| `rollback_folder`, `rollback_volume`, `rollback_put_right` | 12 of 12 | P12 |
| `old_volume` | 4 of 4 | P13 |
| `etcd_goes_back_in_a_partition` | 4 of 4 | P11 |

Only in those plays, P3 to P6, P9, P16 to P19, P23, P25, P31, P36 and P48 broke too. The check steers round one more defect, of P44: a connection's first write waits for etcd.

## Since then

One full run at the first merge of the fixes still broke P11 (`etcd_goes_back_in_a_partition`), P12 (`rollback_…`), P13 (`old_volume`) and P43 (`shutdown_in_a_failover`).
At the second merge those episodes held, in a full run with seed 301 on a very busy machine: 49 plays, 280 faults and 704,443 answered requests. It broke only the first row of this table.
The other episodes were added then, and have had few plays.

| Episodes | Promise | First merge | Second merge |
|---|---|---|---|
| `shutdown_beside_dead_host` | P38 | held | **Broke, 2 of 2.** A guest that tries another host after 1 s is never served |
| `shutdown_amid_moves` | P43 | broke | **Broke on the slow mount.** Daemons didn't end, and the cut took acknowledged writes. Held on the stand-in |
| `too_few_hosts` | P45 | broke | **Broke on files and the slow mount.** With no N peers, a dead owner's disks aren't read before the fence. Held on the stand-in |
| `image_changes` | P19 | broke | held |
| `bad_bit_in_the_last_batch` | P30, P34 | broke | held |
| `etcd_lost_after_killed_deletes` | P50 | broke | held |
| `etcd_restored_and_raised`; `etcd_restored_in_a_power_cut` | P49; P11 too | broke | held |
| `etcd_restored`, `array_down` | P49, P45 | not played | held |

After further fixes, a full run with seed 401 had 58 plays, 354 faults and 863,285 answered requests. Only `shutdown_amid_moves` broke: 34 acknowledged writes were lost (P43), since [a guest stayed connected](departed-clients-keep-hosts.md).
`too_few_hosts` still breaks P45 on files and the slow mount. P38 held in two plays, but moves are still slow. All three were then among the README's known issues.

At e21c7e3, **before the latest fixes,** a full run with seed 501 on a very busy machine had 58 plays, 345 faults, 1,205 moves and 714,918 answered requests. It broke three promises.

| Episode | Promise | How |
|---|---|---|
| `bad_bit_in_data` | P33, in 1 check of 200 | [A direct write that the cut had lost came back](bad-block-brings-leftovers-back.md) |
| `shutdown_amid_moves` | P43, in 5 of 9,621 | No daemon ended, and 40 acknowledged writes were lost, since [guests stayed connected](departed-clients-keep-hosts.md#a-guest-that-stays-connected) |
| `too_few_hosts` | P45, in 1 of 10,049 | [A dead, unfenced owner's disk was not read](too-few-hosts-to-read.md) |

P15, P21, P28, P46, P52, P53, P56 and P60 are not the check's. Spot checks by hand held, but P21 was tried only in the simulator, P46 only with a hung volume, and P53 without the upgrade. All other promises held in the check.
The same tester's own scripts broke [P3, P23 and P27](drain-passes-lost-volume.md), [P4 and P16](tcp-ghost-overwrites.md), [P36](drained-disk-stays-dirty.md), and P55
by [abandoned reads](abandoned-reads-outgrow-memory.md) and by [a handover](handed-map-outgrows-memory.md). Those of P36 and P45 were still open after that round of fixes.

With seed 502, 60 plays of `etcd_lost*` held, and so did the 38 of 48 plays of `rollback*`, `old_*` and `etcd_goes_back*` that there was time for. Three episodes were added then, which makes 61: `partings` held in 16 plays of 16,
`restless_restarts` in 4 of 4, and `restless_array` in 5 of 6. The sixth met [a defect of the lab](detached-mount-outlives-power-cut.md), since fixed.

At c113989, a full run with seed 701 on a very busy machine had 61 plays, 474 faults, 1,642 moves and 863,885 answered requests, and broke nothing. It played `too_few_hosts` on the stand-in. On files that still breaks P45.
Seven episodes were added then, and held in three or four plays each: `cuts_in_a_reopen`, `etcd_lost_again_and_again`, `power_cut_before_a_fence`, `etcd_lost_before_a_fence`, `etcd_lost_and_partings`, `restless_links` and `writers_lost`.
None of them has been shown to notice a bug.

At 9614435, a full run with seed 801 had 68 plays, 569 faults and 987,088 requests. It broke only P45.

At 9614435, a full run with seed 901 on a very busy machine had 68 plays, 549 faults, 2,052 moves and 973,191 answered requests. It broke only P45, by [the known issue](too-few-hosts-to-read.md) of `too_few_hosts`.
Nine episodes were added then for the promises that had none. Each held in two plays, and none has been shown to notice a bug.

| Episode | Promise | What it leaves out |
|---|---|---|
| `foreign_files` | P15 | Commands that race, and LUNs |
| `bad_clocks` | P21 | An uptime that runs fast or stands still, which can't be had from outside |
| `reserve_on_a_full_array` | P28 | Linked clones |
| `bystanders` | P46 | Heavy load, and lost packets |
| `truthful_lists` | P52 | Whether the counts of bytes are exact |
| `upgrade`, `array_moves` | P53 | The programs of 0.1.0 and their bitmaps: only what they left in etcd is real |
| `kept_once` | P56 | Blocks that guests write. It believes the figure that `status` gives |
| `forgeries` | P60 | A forger that computes hashes. It only copies true headers and notes |

At 839c307, a full run with seed 1001 had 77 plays, 651 faults, 1,716 moves and 1,029,563 answered requests. It [broke P43 once](open-connection-needs-reopen.md), with nothing lost.
It played `too_few_hosts` on the stand-in, where P45 holds.

At 26d3484, a full run with seed 1101 on a very busy machine had 77 plays, 650 faults, 1,862 moves and 956,746 answered requests. It broke only P45, by the known issue of `too_few_hosts`.
`upgrade` lacked its input file in that run, by the tester's mistake, and held when it was played again. Two episodes were added then: `two_programs` and `killed_commands`.
Each held in six plays, on every back end with N = 1 and 2, and neither has been shown to notice a bug.

At a6ad56b, a full run with seed 1102 had 79 plays, 703 faults and 1,131,070 requests. It broke [P43](open-connection-needs-reopen.md) with nothing lost, and P45, by `too_few_hosts` and by
[an overwrite that dropped another disk's cached block](overwrite-drops-shared-block.md).

At 1131ca1, a full run with seed 1201 on a very busy machine had 79 plays, 664 faults, 2,278 moves and 902,082 answered requests. It broke P45 by the known issue of `too_few_hosts`,
and [P43 once](open-connection-needs-reopen.md), with nothing lost. Five episodes were added then. `power_cut_without_etcd` broke P35 in two plays of two: writes stay unlogged if etcd stops
during a move, or before an owner crashes. `stranded_logs`, `unequal_hosts`, `etcd_returns_amid_recover` and `hasty_reopens` held in two plays each, and none has been shown to notice a bug.

At ddd5e9e, after the last fixes, a full run with seed 1301 had 84 plays, 774 faults, 2,576 moves and 1,143,466 answered requests. It played `too_few_hosts` on the stand-in. Two plays broke promises.

| Episode | Promise | How |
|---|---|---|
| `power_cut_without_etcd` | P35 | Disks went back by 15 to 17 s, [after a move](half-moved-disk-is-never-logged.md) and [after their owner's crash](orphaned-mirror-is-never-logged.md) |
| `two_programs` | P4, and with it P3, P5, P9, P10, P16, P17, P23, P25 and P36 | Two first writes waited for etcd on a connection that their crashed program had left open, and then landed on another's acknowledged writes. By the record that is [the known issue of a relay at the Unix socket](dead-destination-writes-late.md#what-is-left). It was not reproduced |

The five newest episodes are lax in places. `stranded_logs` allows errors and doesn't watch the volumes, and `unequal_hosts` judges its small hosts by the large ones' limit. `etcd_returns_amid_recover` and `hasty_reopens` can pass without their scene.

Each of the ten episodes that came with the first merge has broken a promise at f928403, except `shutdown_in_any_order` and `trims_in_turns`, whose passing therefore says less.
An earlier form of `trims_in_turns` (5f74b42), with 64 MiB and a heavy neighbour, misses the limit of 120 s on the slow mount: its flood goes on steadily at 150 trims a second. That load is no longer played.

