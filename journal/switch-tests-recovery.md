# The tests of a lost or old etcd, on the new store

A test that is not listed is unchanged. In all of them, `recover`'s words are new, and a reopen is left out where the disk no longer needs one.
R35 refused an etcd that had gone back. That refusal is gone, so its tests now demand what it was for: no older data, and nothing lost.

## Scripts in `known_issues/`

| Script | Promise | | What changed |
|---|---|---|---|
| recover-loses-drained-writes | P3, P30 | ported | Wipes the folder's files in place of a batch and a note |
| copied-etcd-serves-old-data | P11 | ported | Demands no older data, in place of a refusal. If the read hangs, the disk must be listed as waiting, and a reopen must bring an answer |
| etcd-member-old-in-partition | P11 | ported | No longer waits for the refusal's line in the log |
| paused-owner-believes-old-etcd | P11 | ported | The host is paused in a look at the head, not at the notices. A read that hangs is judged as in copied-etcd-serves-old-data |
| etcd-goes-back-while-array-is-down | P11 | ported, closed | The attach comes before the array's failure, since it now needs the array |
| etcds-side-by-side, owner-reads-beside-second-etcd | P11 | ported, the first closed | A read that hangs must be answered rightly once the array is back |
| dirty-owner-reads-beside-second-etcd | P11 | ported | The owner's head hangs until the read, in place of its notices. The read must be answered, at the latest once the disk is closed |
| deleted-disk-comes-back | P50 | ported | The name may come back unreadable, if a second delete then finishes it |
| second-cut-loses-parted-writes | P35 | ported | The saved writes are found by `disk export`, and the held write is the write-back |
| lost-marker-loses-parted-writes, tidy-removes-backups-saved-file, adoption-skips-saved-log | P14 | ported | A rescue file in place of a saved log |
| lost-marker-amid-recover, lost-marker-stops-recover, recovered-backup-hides-daemons-files | P14, P50 | ported | There is no merge to fail, so the run is killed after it has ended the daemons |
| old-saved-log-overwrites-lun, running-daemon-vouches-for-old-folder | P13 | ported | The operator's word is `--folder-is-current` or an adoption, in place of a reopen. The second also drains |
| hung-lun-log-blocks-recover | P48 | ported | The folder hangs |
| unanswered-write-returns-after-a-move | P16 | ported | The folder refuses writes. The write's blocks differ, since equal ones go by fingerprint |
| failed-write-stops-logging-without-etcd, failed-flush-stops-logging-without-etcd, last-batch-gets-no-note-without-etcd | P35 | ported | The fault is in a segment |
| holed-mirror-beats-owner, orphaned-mirror-is-never-logged | P14, P35 | ported, the second closed | A shim holds the batch, since the writer process no longer logs. In the first the owner's batches then fail until the first peer has ended. **Weaker:** the new peer is not cut off between the writes, since it must now take the whole log before any is acknowledged |
| half-moved-disk-is-never-logged | P35 | ported, closed | The move is held at its rename |
| posted-disk-waits-for-redo-log | P45 | ported, closed | The segments fail |
| paused-owner-waits-for-etcd | P44 | ported, closed | The pause is its 7 s, with no further wait for a saved file. P44 now excepts an owner that is silent for 10 s |
| new-mount-waits-for-etcd | P44 | kept, closed | |
| kill-after-parting-waits-for-fence | P38 | ported | A guest makes the first batch, since a rescue file needs none |
| unset-clock-prunes-tombstone | P37 | ported | A deleted disk's entry is never pruned, so that check is gone. The peer must still leave |
| recovery-forgets-held-drain | P6 | ported | There is no copy of a map. The drain is held at its last step, and the folder goes back |
| stale-saved-file-beats-mirror | P14 | ported | No file is saved before the end, so none is kept from being removed |
| recover-advises-removing-sound-file | P14 | ported | Any advice to remove a file fails it |
| withdrawn-stop-hides-marker | P50 | ported | No stop is withdrawn. The run is paused after its claim |
| take-over-ends-daemons-with-writes, take-over-drops-saved-writes | P14 | ported | The disk is restored by its identity, and read |
| failed-volume-flush-waits-for-etcd | P44 | kept, **open again** | A failed flush now ends the session, and naming another needs etcd |
| recover-stuck-on-full-array | P28 | kept, open | Its mount frees no room when a file is removed |

## `end_to_end/recovery/`

| Test | Promise | | What changed, or what covers it |
|---|---|---|---|
| losing_only_etcd_under_running_guests (two) | P47 | ported | No disk waits, and each guest's token still works |
| with_etcd_and_all_hosts_gone | P14 | ported | A waiting disk has no new owner to wait for |
| findings: what_is_damaged_or_missing, disks_with_one_name | P48 | ported | Folders, and plain clones. Layered namesakes have a new test |
| a_drain_writes_manifests_again | P48 | ported | The later manifests are copied, since a switch writes none |
| a_drain_neither_undoes_a_switch… | P48 | ported | Now a_drain_does_not_stop_at…. Switches are not in manifests; a_copy_loses_no_switch… covers them |
| daemons_that_have_started_since_a_power_cut | P48 | ported | The disk is named |
| a_copy_of_the_array_without_hard_links | P14 | ported | The reopen may succeed, but must remove nothing, and the restore must have the write |
| a_file_that_two_manifests_describe | P50 | ported | Only an image's manifest needs a successor |
| interruptions: a_clone_that_was_paused | P50 | ported | The clone is plain. A layered one is a second case |
| a_delete_that_wakes_after_a_recovery | P50 | ported | The last head comes first now, so the disk stays deleted. Its manifest and volume must be there until the delete is repeated |
| a_run_that_was_paused_after_its_last_check | P47 | ported | Held at the marker |
| a_run_leaves_the_array_to_daemons_that_went_back_to_work, a_daemon_takes_no_client_until… | P47 | deleted | Daemons are no longer suspended. The test above covers their writes |
| a_daemon_that_went_back_to_work_and_has_died | P48 | ported | The disk waits, in place of the command's refusal |
| old_hosts: a_peer_with_the_only_copy… | P48 | ported | Now a_disk_waits_for_holders_that_are_silent…. The reopen refuses, in place of `recover`. a_dead_owners_peer… has the peer that answers |
| a_paused_host_acknowledges_nothing, a_write_that_is_stuck_on_its_way, hosts_that_lost_their_power | P16, P39 | ported | Only write-back waits for a fence |
| neither_a_host_nor_an_etcd_that_was_wrongly_thought_gone… | P16 | ported | Now hosts_that_were_wrongly_thought_gone…. They may write, and their acknowledged write must be kept |
| a_disk_that_was_left_out_is_not_adopted | P39 | ported | New words |
| old_etcd: a_copy_that_lacks_only_the_swaps… | P11 | ported | Now a_copy_that_calls_a_disk_clean… |
| …only_what_a_command_has_done, a_daemon_that_passes_parting_logs_on… | P11 | ported | Now a_copy_loses_no_switch_no_attachment_and_no_rescued_write |
| …only_what_a_failed_command_has_done | P11 | ported | Now a_copy_does_not_get_a_deleted_disk_served |
| …only_what_a_killed_command_has_done | P11 | ported | Now a_copy_that_lacks_a_killed_imports_claim… |
| a_command_posts_the_notice…, a_command_that_cannot_list…, a_command_that_the_array_keeps_waiting… | P11 | deleted | There are no such notices. what_a_copy_has_forgotten… covers commands on a copy |
| the_notices_of_commands_do_not_pile_up, notices_do_not_pile_up | | deleted | There are no such notices |
| an_owner_does_not_go_on_beside_a_successor | P11 | ported | The read must be refused, where it had to hang |
| saved_logs, now rescues: a_daemon_that_answers_is_never_abandoned | P48 | ported | The command warns in place of refusing, and a reopen meanwhile must lose nothing |
| a_host_that_was_forgotten…, a_host_that_could_never_sign_in… | P48 | ported | The command names the host in place of refusing. The second now checks that host's writes |
| a_host_whose_write_to_the_array_has_failed, an_array_that_fills… | P14 | ported | The faults are in the marker and the segments |
| a_file_that_a_paused_host_finishes_late, a_disk_without_a_manifest… | P14 | ported | Rescue files |
| a_saved_log_is_given_up_only…, a_parting_log_is_given_up_only… | P32 | ported | The two cases of a_rescue_file_is_given_up_only… |
| a_restore_applies_the_saved_log…, …a_parting_log… | P24 | ported | The two cases of a_restore_applies_the_rescue_file… |
| a_bad_bit_in_a_disks_saved_log | P30 | ported | Only for the header. Blocks are stored once, and a bad one fails its reads (D1) |
| a_host_that_a_move_has_fenced…, a_write_that_is_stuck…, and a_container_that_starts_again… in `mounts.rs` | P39 | ported | The write that hangs is of the first write-back, since a later one hangs at a read |
| guide/recovery.rs (four) | P47 | ported | They follow the new page. Running VMs must go on |
