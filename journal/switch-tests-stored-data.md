# The tests of stored data, after the switch to folders

What became of each test of damage, rollbacks, space, restores and upgrades. New tests are in `end_to_end/stored/` and `end_to_end/upgrading/`, and are named here by their first words.
"The sweep" is `stored/sweep.rs`. A test that planted a batch in a redo log now has a guest write it with durable flush.

## End-to-end tests

| Test | Promise | | Now |
|---|---|---|---|
| `redo_logs::a_redo_log_comes_and_goes…` | A disk's files end with it | deleted | There is no redo log to name. `deleting::` and `releasing::` check that the folder goes |
| `…::a_redo_log_that_has_lost_its_bin…` | A half-deleted file blocks no name | deleted | A folder has no bin. `deleting::a_disk_whose_folder_is_lost…` |
| `…::a_batch_that_a_guest_has_made…` | Another disk's batch is never served | ported | Another disk's whole segment is put into the victim's |
| `damage::a_damaged_redo_log_is_reported…`, `reopen_finds_out_about_damage…` | Damage is reported, and given up only when asked | ported | `a_lost_stretch_of_a_segment…`, and the sweep across a power cut. There are no notes to overwrite |
| `damage::one_bad_block_in_the_ring…` | A bad block is not served, is reported, and costs no other | ported | `bad_bits_cost_only_their_blocks…`. It is mended by writing it, and not by a reopen (D1) |
| `damage::a_redo_log_with_a_bad_block_is_not_given_up_until…` | A reopen loses only the bad block | deleted | No reopen gives a segment up for a bad block. `bad_bits_cost…` |
| `damage::a_disk_whose_redo_log_is_gone…` | Such a disk can be had again, or deleted | deleted | `deleting::a_disk_whose_folder_is_lost…`, the sweep, `adoption_refuses…` |
| `damage::one_flipped_bit_before_a_power_cut…` | Damage is not taken for a torn tail | ported | A block and a header, of the first and the last batch. The block is unreadable, and no longer zeros (D4) |
| `damage::a_reopen_keeps_the_writes_around_a_lost_header…` | A lost header costs little | ported | One header costs nothing (`one_flipped_bit…`). Both cost that batch and the later ones, since a reopen mixes no moments (`a_lost_stretch…`) |
| `damage::a_reopen_that_a_full_array_has_cut_short…`, `a_reopen_that_was_killed_after_changing_the_record…`, `a_new_redo_log_is_written_and_flushed…` | An interrupted reopen does no harm | deleted | A reopen is one rename by a host, and makes no file. `interrupted_commands` |
| `damage::a_redo_log_that_cannot_be_read…`, `a_reopen_from_a_machine_that_cannot_see_the_volume…`, `going_back::an_old_copy_is_accepted_only_if…`, `a_chain_that_is_broken_only_for_the_hosts…`, `a_block_that_is_bad_only_for_the_owner…` | One machine's view gives nothing up | deleted | The operator's machine no longer judges; two hosts must agree. `reopening::blocks_that_only_the_owner_fails_to_read…`, `files_that_only_the_operators_machine_misses…` |
| `damage::a_disk_whose_takeover_has_yet_to_find_the_damage…` | A reopen doesn't call a damaged disk sound | ported | The sweep reopens as soon as the hosts are back |
| `damage::a_new_disks_redo_log_outlasts…` | A new disk is flushed | ported | `a_new_or_restored_disk_outlasts…` |
| `going_back::an_old_redo_log_is_never_replayed…` | No old write undoes a drain | ported | `an_old_folder_is_never_written_back…` |
| `going_back::a_clone_that_waited_on_an_old_copy…`, `files_that_go_back_in_place_under_an_idle_owner…` | No old read, and no loss once the files are back | ported | `files_that_go_back_in_place_under_a_reader…`. A read may fail where it used to wait (D1) |
| `going_back::a_copy_that_is_mounted_under_a_running_owner…` | The same | ported | The same change. It waits for a refused drain, and not for the state `waiting` |
| `going_back::a_drain_refuses_files…` | No drain passes on old files | ported | `files_that_go_back_in_place_under_a_guest…` |
| `going_back::after_a_power_cut_a_copy…` | An old copy takes a reopen of its own | ported | With `--accept-damage`, on both layouts |
| `going_back::a_drain_applies_what_a_copy_has_only_in_its_redo_log…`, `restoring::a_release_reads_the_chain…` | A clean record hides no logged write | deleted | No record says "clean"; such a copy has an old head and is refused (S7). `an_old_folder…` |
| `restoring::a_disk_is_restored_with…`, `an_image_that_is_gone…`, `a_machine_that_cannot_see_a_lun…` | P24 | kept | The first on both layouts |
| `restoring::a_damaged_redo_log_is_never_applied…`, `a_bad_block_in_a_snapshot…` | Damage is refused, and the rest can be had | ported | `a_damaged_snapshot_is_refused…`, with `--allow-older` for `--volume-only`. A skipped block is zeros |
| `restoring::a_bad_bit_in_a_snapshots_image…` | It costs that block | ported | The block is zeros and not the damaged bytes, and no damaged image is made |
| `restoring::a_bad_bit_in_a_linked_clones_label…`, `a_bad_sector_in_a_linked_clones_volume…` | It costs one block at most | deleted | No labels. `releasing::a_bad_sector_in_a_snapshots_volume…`, the sweep |
| `restoring::a_batch_that_the_snapshot_has_torn…` | It is left out whole | ported | Also checks that nobody is sealed (D10) |
| `restoring::a_disk_whose_manifest_is_damaged_or_gone…` | It can be restored | ported | By `--identity`. It now keeps its settings |
| `restoring::a_clone_is_restored_on_no_other_image…` | No wrong image | ported | Without its last part, since the digest is in the folder and no manifest can lack it |
| `restoring::a_disk_is_not_restored_from_a_volume_that_is_not_its_own`, `a_volume_that_is_cut_short_or_still_changes…` | No wrong volume | ported | `a_disk_is_not_restored_from_a_volume_that_is_older…` |
| `restoring::a_restored_disk_gets_nothing_of_an_earlier_disk…` | No other disk of that name | ported | The earlier disk is hidden while the later one is made. With `--identity`, a damaged manifest is no longer a reason to refuse |
| `restoring::a_link_in_a_snapshot…` | Today's LUN is not taken | ported | Its fingerprints may be what refuses it |
| `restoring::adoption_refuses…`, `adopting_a_disk_leaves_the_redo_log_of_a_copy…` | An adoption takes and removes nothing that is claimed | ported | `adoption_refuses…`, with folders |
| `restoring::status_never_advises…` | The right advice | ported | The real commands are killed |
| `space::overwrites_of_more_than_the_arrays_free_space…` | No disk waits for its own room | ported | On both layouts |
| `space::overwrites_that_fit_the_reserve…`, `storage_that_cannot_allocate…` | P28 | ported | `on_a_full_array…`, for the reworded P28: a drain waits for room |
| `space::without_hole_punching…`, `a_disk_that_has_moved_between_bursts…` | Space is given back | ported | They measure the folder and the volume together |
| `direct_writes::a_stream_of_new_data…` (two) | New data is written once | ported | In `costs.rs`, for layered disks. A plain disk writes it twice. Both fail since every write is read back: reads are 0.15 of the ops, and the limit is 0.1 |
| `direct_writes::new_data_is_still_written_directly_after_mkfs…` | Trims cost nothing later | ported | `a_disk_that_mkfs_has_trimmed…` measures space |
| `direct_writes::a_direct_write_that_a_power_cut…` | A lost write never shows | ported | `a_write_that_a_power_cut_kept…` |
| `direct_writes::a_linked_clone_boots…` | No more reads | ported | Layered against plain |
| `stored_disks::` (two) | The lab's and the audit's readers notice damage | deleted | Those readers are gone. The sweep tests `disk export` and `disk check` |
| `upgrading::a_bitmap_becomes_the_block_map…`, `without_the_metadata_volume…`, `a_bitmap_is_not_used_again…`, `a_bitmap_is_used_only_once…` | P53 | ported | Three tests in `first_version.rs`. Each disk is its volume (D14) |
| `upgrading::a_cluster_that_was_not_drained…`, `nothing_is_adopted_while…` | P53 | kept | |
| `guide::each_setting_keeps…`, `snapshots_are_taken…`, `damaged_and_old…`, `a_cluster_of_0_1_0…` | The pages work | ported | To the new pages |
| The array's `an_older_recover_cannot_read_the_marker` | Old programs stop | deleted | `an_upgrade_that_is_killed…` checks the marker's version |
| The fuzz targets `block_map`, `redo_log`, `saved_log` | No panic on any bytes | deleted | `head`, `segment`, `map_page` |

## Scripts of known issues

A star marks one that was open.

| Script | Promise | | Now |
|---|---|---|---|
| older-image-is-unchecked | No changed block of an image is served | ported | Its clones are no longer refused at the handshake, since their folders have the digest. A read of the changed blocks must fail, or wait and be answered once the image is put right and indexed, with the right bytes or an error |
| older-clone-loses-digest, bytes-past-the-end-stop-disk, restore-reuses-image-name, restore-misses-change-on-nfs, late-upgrade-takes-new-image, repeated-upgrade-trusts-old-bitmap, upgrade-trusts-left-out-clone | | kept | |
| upgrade-trusts-clone-without-a-past* | P53 | ported | The folder is removed. It passes |
| upgrade-trusts-clone-without-redo-log | P53 | deleted | It is the one above with `CONTROL=1` |
| busy-disk-loses-batches-silently | No old write is lost without a word | ported | The segments' ends are zeroed |
| lost-headers-undo-unnoted-writes*, salvage-undoes-applied-writes, salvage-undoes-unnoted-writes, lost-part-undoes-unnoted-writes | No older version goes over a written-back one | ported | lost-headers-undo-written-back-writes, with the widest of their damages. Each block must read as written or fail with EIO, and the volume must keep it. The drain may fail |
| lookalike-hides-no-write | A lost header costs no earlier write | ported | `a_lost_stretch…` |
| bad-sector-brings-leftovers-back | A bad sector costs its block | ported | bad-sector-costs-other-blocks |
| last-batch-lost-silently, bad-block-brings-leftovers-back, bad-block-erases-earlier-write | A bad block costs only itself, and is told of | ported | `one_flipped_bit…` |
| bad-bits-cost-the-log*, rotten-witness-costs-the-log, waived-witness-spoils-snapshots | Rot on a volume costs its blocks and no later write | ported | `bad_bits_cost…`, which passes |
| read-error-costs-the-log, waiver-outlives-its-block, waiver-ends-before-older-note | What a reopen waives stays small | deleted | Rot needs no reopen, and nothing is waived. `bad_bits_cost…` |
| rollback-in-place | No old read, no false drain | ported | `files_that_go_back_in_place_under_a_guest…` |
| old-volume-passes, rollback-taken-for-rot | An old volume is not served | ported | `a_volume_that_has_gone_back…` |
| bitmap-passes-old-redo-log | No old write undoes a newer one unasked | ported | `an_old_folder…` |
| leftovers-outlive-redo-log*, write-through-keeps-leftovers | A lost write stays lost | deleted | Only what counts is written to a volume (S13), so no lost write can be there. `a_write_that_a_power_cut_kept…` |
| search-copies-changed-image, second-search-keeps-changed-image | A changed image doesn't enter a clone | deleted | There is no search. `releasing::a_release_does_not_fill_a_clone_in_from_an_image_that_has_changed` |
| clone-without-map-loses-zeros, full-array-skips-map-copy, full-etcd-skips-map-copy, older-drain-replaces-map-copy, killed-drain-leaves-older-map-copy, killed-drains-leave-older-map-copies, map-copy-grows-only-when-claimed, reopen-leaves-label-unflushed | Drained zeros never become the image's | deleted | No command writes a copy of the map. The sweep's clones have drained zeros |
| full-array-keeps-given-up-blocks*, unclaimed-copy-lists-given-up-blocks, read-only-reopen-keeps-given-up-blocks, overtaken-drain-lists-given-up-blocks, held-drain-lists-given-up-blocks, killed-drain-lists-given-up-blocks, repeated-reopen-keeps-new-map | P6: no zeros that the disk never had | deleted | `drain` and `reopen` write nothing to the array, so none of their writes can be late or missing, and each listed block has a fingerprint. `a_clone_that_is_reopened_on_its_old_files…` |
| old-clone-volume-reads-zeros, old-clone-volume-keeps-new-map | P6 | ported | The same test, and the sweep |
| slow-copy-restores-zeros* | P6 | ported | Head, segments and volume are copied at different times. A restore must give a whole state that the disk had, or name the damage and make no disk. Copies of one instant must be restored |
| restore-takes-older-volume, restore-blames-a-witness | P24 | ported | `a_disk_is_not_restored_from_a_volume_that_is_older…` |
| grown-clone-restored-without-image | P24 | ported | `a_disk_whose_manifest_is_damaged_or_gone…`. A clone has no volume to grow |
| restore-skips-daemons-files, restore-applies-earlier-clusters-file, unremoved-file-spoils-restore | P24: saved writes are restored, and never over later ones | ported | `writes_that_hosts_have_rescued…` |
| restore-takes-holed-mirror | P24 | deleted | A peer takes writes in order (S1), so no log has a hole. `writes_that_hosts_have_rescued…` |
| spent-redo-log-outlives-its-volume*, spent-redo-log-undoes-writes | An earlier disk's files undo no write | ported | The end of `adoption_refuses…`, which passes |
| older-command-loses-writes, older-recover-takes-early-marker, older-forget-hides-clients | Older programs do no harm | deleted | They can't read etcd's identity or the marker. `make-0.2.0` tries the real ones |

## Unit tests

| Test | Promise | | Now |
|---|---|---|---|
| The array's `label` (1), `map_copy` (3) and `redo_log_name` (1) | | deleted | With their modules. Nothing writes labels, copies of maps or redo logs |
