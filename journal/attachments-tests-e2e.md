# Attachments: what changed in the end-to-end tests

**The mechanical change.** A client that writes is attached first (`harness/manager.rs`), and is detached where its test goes on to delete or
release the disk. A client that only reads still uses the plain name, and one that reconnects uses its old token. No limit, timing, workload or seed has changed.

Two ways to attach were weighed. If `Cluster::connect` had attached by itself, almost no test would have changed. But a reader would then
have revoked the guest beside it, and a reconnect would have been a new VM, so tests would have kept passing with other triggers. Each test now says which of the three it means.

No test was deleted. These had their trigger or their assertion changed:

| Test | Promise | Now |
|---|---|---|
| `deleting::several_names_…`, `in_and_out::a_volume_is_adopted_…`, `…::what_is_in_use_…`, `…::a_member_whose_port_refuses_…`, `linked_clones::a_guest_that_comes_during_the_filling_…` | A disk in use is not deleted or released | Kept. The refusal names `disk detach` |
| `in_and_out::a_delete_that_races_a_client_…` | The same, in a race | Ported: `attach` races the delete, and exactly one succeeds |
| `deleting::a_command_that_wakes_late_…` | A late delete spares the next disk of that name | Ported: the delete is caught while it waits for a fence. It no longer waits for a client, so the old test passed with a command that had ended |
| `recovery::interruptions::a_delete_that_was_paused_…` | It removes nothing after a recovery | Ported: it is caught at a link into a hung mount, since it makes no roll call |
| `disk_names::the_name_of_a_disk_…` | A VM that reconnects gets no other disk | Stronger: the delete under the quiet VM is refused, and its token never opens the next disk. `disk restore` needs no `--reuse-name`, so those two cases moved to the next test |
| `disk_names::a_disk_that_was_deleted_while_a_host_was_cut_off_…` | The same, for a restore | Ported as `a_vm_that_was_cut_off_…`: the VM's write and its token are refused |
| `reopening::reopen_gives_a_guest_…_time_to_reconnect` | No VM from before a loss reaches the reopened disk | Ported as `a_guest_that_has_outlived_its_daemon_…`: reopen doesn't wait, and the late handshake is refused |
| `reopening::a_member_that_the_operator_cannot_reach_may_have_a_guest` | The same | Ported as `a_guest_on_a_member_…`: reopen goes ahead, and that guest's write is refused |
| `reopening::a_vm_that_reconnects_by_its_pinned_name_…` | The same | Ported as `a_vm_that_reconnects_is_refused_…`, with tokens |
| `reopening::a_process_gets_the_plain_name_…` | The same, for a constant name | Ported as `a_vm_that_reconnects_by_a_constant_name_…`, with `--as` and the plain name |
| `reopening::a_host_that_missed_the_reopen_…` | The same | Ported: its clients are a migration's destination, and get EPERM or a hang-up |
| `reopening::what_stopped_vms_have_left_waiting_…`, `departures::guests_that_have_gone_…`, `…::a_host_that_a_guest_keeps_…`, `power_cuts::a_flush_and_a_fua_write_…` | Unchanged | Kept. The client on the second host has an incoming attachment |
| `status::a_disk_that_lost_its_log_…` | Reopen refuses a disk in use | Kept. The client is the guest that has reconnected, since a reader doesn't count |
| `redo_logs::damage::` (seven tests), `deleting::a_disk_whose_volume_is_gone_…`, `departures::a_takeover_that_is_stuck_…`, `…::a_guest_that_hangs_…`, `unfenced::a_host_without_the_array_…`, `reopening::a_member_…_keeps_its_log`, `…::a_drain_outlasts_…`, `recovery::old_hosts::a_paused_host_…`, `…::a_write_that_is_stuck_…`, `nfs::scenes::outages::` (two) | Unchanged | Ported: what waits for a disk that can't be served is the new VM's `attach`, and no longer its first write |
| `redo_logs::damage::a_damaged_redo_log_is_reported_…`, `recovery::with_etcd_and_all_hosts_gone_…` | Reopen refuses a disk in use | That one assertion is gone, since no VM can start on such a disk. `one_bad_block_in_the_ring_…` and `reopening::a_disk_is_not_reopened_…` have it |
| `recovery::old_etcd::an_owner_finds_peers_…` | A first write needs no array | Kept. The attach comes before the array is paused |
| `recovery::old_etcd::restarts_elections_…` | Elections stop nothing | Stronger: no write is tried again |
| `outages::a_vm_that_starts_while_etcd_is_briefly_away_…` | Unchanged | Kept for a reader, and `disk run` beside it |
| `nbd_features::only_a_write_moves_…` | A destination's reads and a source's late flush move nothing | Ported as `only_a_handover_moves_…`. The source's late read gets EPERM |
| `nbd_features::every_host_lists_…` | Unchanged | The listed disk is read-only, and an attachment has the features |
| `virtual_machines::a_vm_on_…` (two) | A VM outlives its migrations | Ported: `--incoming`, and `handover` once the source has ended |
| `formats::an_overlay_that_is_kept_elsewhere_…` | Unchanged | The refusal has other words |

## Occasional failures

**A host that has only just been started.** `in_and_out::an_evacuated_host_…` failed in one whole run of the suite at a load of 120, with no socket to connect to.
It read through a daemon right after `Lab::start`, which doesn't wait. It now waits until the host serves, and so do the two other tests that did the same.

**`floods::abusive_nbd_clients_…`** had 6 MiB of slack under its limit of 112, and has not failed. Its peak was 103 or 104 MiB in four runs before attachments, and 101 to 103 in twelve after, at loads of up to 80.

| Part of the peak | MiB |
|---|--:|
| The cache, which the test fills | 64 |
| The rest of the heap, with 1,024 connections | 15 to 17 |
| The background thread's arena | 2.5, and 6 before attachments |
| The debug program's own pages | 17 |

The guess was that handshakes pile up behind a starved driver. It was wrong: with the driver or the background thread at idle priority the peak was the same.
The part that nothing in the daemon bounds is the program's pages, which depend on the page cache. All of them are 23 MiB, which would make 109. The test is unchanged.
