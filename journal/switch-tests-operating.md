# The old tests of the commands on disks and hosts

What became of each test that touched the redo log, or whose trigger or assertion changed. All others in these files are unchanged, as are `copies.rs` and `libvirt_hook.rs`. None was deleted. The unit tests and the guide's are at the end.

*Drained first* means that the guest's first write is now drained before the fault. A head names a session only once its owner writes back, so otherwise nothing would need a fence.

## `crates/lab/tests/end_to_end`

| Test | Promise | | What changed |
|---|---|---|---|
| `attachments::a_disk_that_waits_is_not_attached_but_can_be_detached_or_reopened` | A2, R28 | ported, weaker | Now `…is_neither_attached_nor_detached_until_it_is_reopened`. The detach is refused, names the reopen, and succeeds after it |
| `power_cuts::what_a_guest_has_flushed_outlives_every_host` | P34 | ported | The reopen prints its outcome (D4), where it printed nothing |
| `reopening::an_array_that_fails_reads_after_a_power_cut_costs_no_flushed_write` | R28 | ported | The folder's files fail. Both commands must leave the disk waiting, so it is reopened after the fault |
| `reopening::a_redo_log_that_only_the_operators_machine_misses_after_a_recovery_is_kept` | R28 | ported | Now `files_that_…`. The reopen must also succeed. `recover` runs without `--accept-data-loss`, which now waits for a daemon |
| `reopening::a_vm_that_reconnects_is_refused_after_a_reopen_or_a_recovery` | R28 | ported | `recover` and `disk reopen --all` are two steps, for the same reason |
| `reopening::blocks_that_only_the_owner_fails_to_read_are_not_given_up` | R28 | ported | The folder's files fail. The refusals name the path to the array, and offer no code |
| `reopening::a_reopen_that_had_to_wait_for_a_fence_succeeds_when_it_is_run_again` | P42 | ported | Now `a_reopen_says_that_the_volume_waits_…`. The first run succeeds, and names the host |
| `unfenced`, the five tests with backlogs | P38 to P40 | ported | A drain starts the write-back that hangs. The folder must shrink, in place of the redo log. The checks of stretches and of `dirty_bytes` are gone |
| `unfenced::a_chain_with_stretches_outlasts_…` (two), `…restored_from_a_snapshot_of_a_chain_with_stretches` | P34 | ported | Now `the_log_of_three_owners`, without the count of stretches. `recover` needs no `--accept-data-loss` |
| `unfenced::a_host_without_the_array_takes_no_disk_from_the_dead_nor_from_the_living` | P35, P38 | ported | Now `…keeps_no_disk_…`. That host may restore the copies, and must then give the disk up. The folder must have the writes. The epoch is counted from the attach, which is itself a takeover |
| `unfenced::write_through_is_not_switched_on_…` | P38 | ported | Drained first |
| `fence_agent`, all | P39 to P41 | ported | Drained first. They wait for `unfenced`, which shows once a batch is logged |
| `fence_agent::an_agent_that_may_cut_power_is_never_run_…` | P41, P52 | ported | No ring fills, so no time is left to show. The metric is `blockpool_unfenced_disks` |
| `fence_agent::the_last_host_logs_what_it_has_inherited_…` | P43 | ported | It waits until the dead host is missed, and not for advice to fence it |
| `fence_agent::the_last_host_that_has_no_room_to_log_names_the_host_that_is_not_fenced` | P43 | ported | Now `…says_so_and_leaves_once_it_has`. A fence no longer helps, so the command must name the full array. The daemon's log is no longer checked |
| `writer_process::the_operator_is_led_from_a_killed_writer_to_a_reboot_that_loses_nothing` | R12 | ported | `evacuate` succeeds, and gives the same advice |
| `writer_process::sessions_end_and_begin_on_a_full_array` | P28 | ported | The move and a read happen on a full array. A drain now needs room in the folder, so for that only the marks and the volumes stay full |

New: four in `status.rs` (`forget` after `evacuate`, a dead member of etcd, a shared domain, a guest that hangs), and one in `reopening.rs` (D4's second outcome).

## `crates/lab/tests/known_issues`

| Script | Promise | | What changed |
|---|---|---|---|
| `switch-costs-sound-writes`, `held-back-lun-loses-sound-writes` | P34, D3 | ported | A segment's first block is zeroed, and one plain reopen must do. The first holds the command by a hung volume and a signal. The second is drained first |
| `held-back-lun-claims-a-loss` | P52 | ported | Drained first. No line may say "loses" |
| `reopen-by-name-takes-more` | R28 | ported | The folder is set back, after the first reopen has ended |
| `reopen-takes-unmentioned-damage` | R28 | ported | The code for two disks must not cover three. A switch tells of no damage, so that step is gone |
| `first-reopen-takes-more` | R28 | ported | The code for one old copy must not cover an older one |
| `stale-`, `undrained-` and `owners-report-covers-new-damage` | R28 | ported | A code stands for the report. It must not cover the same old copy after further writes. The second found that the code left out etcd's epoch |
| `blind-reopen-drops-posted-mark` | P35, D3 | ported | The segments are zeroed from where they ended after the third round |
| `late-reopen-drops-paused-log` | P32 | ported | The command is stopped when it prints its outcome. The hosts start before it, since they read the folder |
| `reopen-advises-removing-sound-file` | P14, P15 | ported | Rescue files stand for saved logs. Any advice to remove a file fails it |
| `full-ring-shows-no-wait` | P52 | ported | Now `held-write-shows-no-wait`. Only write-through still makes a guest wait for a fence |
| `host-without-session-takes-disk` | P28, P52 | ported | That host must now serve its guest, and so owns the disk. The drain must say that the array is full, and the volume must be whole afterwards |
| `dead-writer-loses-old-writes` | P35 | ported | It waits P35's 10 s, in place of up to 60 s for a line about saved logs |
| `small-host-waits-for-fence`, `device-read-from-page-cache` | P35, R31 | ported | They name and copy the folder |
| `unused-disk-comes-to-need-a-reopen`, `unused-disk-is-applied-after-the-fence` | P43, P37 | ported | Drained first. The first gives the hosts 45 s. The second, now `…-written-back-…`, waits for `unfenced` in the list |
| `full-etcd-shows-ok` | P52 | kept | Two commands must now also say that etcd is full |
| `reopen-hangs-on-full-array`, `guest-waits-on-host-without-session`, `lun-trim-stalls-writes` | P28 | kept | They pass, and are marked as fixed |
| `drain-passes-attached-client` | P36 | kept | Still open: the departed client's connection keeps the disk open. It passed once, on an earlier build |
| `last-hosts-flag-stops-disk` | P38 | ported | It passes. A host that is alone now rescues the log before it takes over, so the script waits for that trouble |
| `idle-disk-needs-reopen`, `open-connection-needs-reopen` | P43 | kept | They pass, and are marked as fixed |

New: `hanging-guest-shows-a-warning` and `filling-array-shows-ok`.

## Unit tests, and the guide's

| Test | Promise | | What changed |
|---|---|---|---|
| `commands/copies.rs`: `only_the_named_incarnation…`, `a_record_that_the_owner_has_left_behind…` | Only confirmed copies count | ported | A head's epoch takes the place of segments. The second is now `a_head_that…` |
| `guide/trouble.rs` | The guide works | ported | Its disks are plain clones, since only those need a fence. The writer is killed in the first write-back of a fourth clone |
| `guide::a_host_is_taken_out` | The same | ported | It expects exactly one warning, about that host's etcd member, in place of none |
