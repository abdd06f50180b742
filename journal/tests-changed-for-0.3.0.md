# The tests that were changed for 0.3.0

A test that is wrong may only be replaced by one as strict, and someone else checks that. This is that check, from f518cb3a to 568c62e7.
**The verdicts are model-labelled,** by a model that wrote none of the changes. They come from reading, unless a run is named. No Rust test was run for this.
New tests, and changes that only fill in a new field, are left out.

## Tests, rigs and checkers

| Test | What changed | Verdict |
|---|---|---|
| `stored::costs`: `a_stream_is_written_once`, `a_disk_that_mkfs_has_trimmed_…` | They drain before the detach, and not after | **Weaker.** The limits are the same, but the load now avoids a real cost: a detach stores an unfinished batch twice. P29 allows that, and these are no fault tests |
| `proxmox::a_migration_that_fails_hands_nothing_over` | It waits for the target's token to end after its QEMU | **Weaker.** The later end is meant, but nothing is asserted while that QEMU lives |
| Simulator, `guests.rs` | A failed request is excused if the disk's content was replaced since its guest came | As strict as D16 allows. Such a request must now fail, and a replacement ends every token |
| `a_link_in_a_snapshot_is_not_taken_for_the_volume_as_it_was` | The good restore has `--trust-files` | As strict. It asserted a bug, and its refusals and byte checks stay |
| `resetting::a_clone_goes_back_…` | An old reader must get `EIO`, and not the new content | As strict. It asserted a bug. New readers are still compared |
| `deleting::a_disk_that_waits_for_a_lost_log_…` | It expects a refusal, and fences before the delete | Stricter |
| `identity::a_write_back_that_meets_another_mount_…` | Both mounts share the disk's folder, which is no longer merged by hand | As strict. The missing volume and the checks stay |
| `recovery::old_hosts::a_write_that_is_stuck_…` | It waits for the daemon's end before it tries the fence | Stricter. Only the writer can now cause the refusal |
| `indexes::adopting_an_image_reads_its_content_once_…` | Nine more blocks, for the index's read-back | As strict. The count is still exact |
| `monitoring::metrics_say_where_reads_were_served_from` | The import's reads are subtracted | As strict. The bound is for the clones |
| `libvirt_hook`'s stand-in | `release` passes the live metadata, the XML is passed on, and a stamp must name all tokens | As strict, and nearer to libvirt |
| `a_vm_with_two_disks_…`, `a_handover_and_a_detach_…` | The destination is running before its guest writes | As strict. The write must still wait. `a_write_that_blocks_a_migration_ends_it` has the other order |
| `a_host_whose_clock_says_1970_…`, `unset-clock-prunes-tombstone` | They preload libfaketime without its command | As strict. Both check that the clock is wrong |
| `snapshots::a_reader_never_gets_another_snapshot_…` | It asserts a refusal, and adds `--reuse-name` | Stricter |
| `check/episodes.py` (`snapshots`), `running-vm-gets-adopted-file` | `--reuse-name` | As strict. It only reaches the same scene |
| `unpacking` | Three more ways to pack. A refusal must leave the images as they were, and not none | Stricter |
| `a_marker_of_another_cluster_…`, `an_upgrade_that_is_killed_…`, `the_stored_form_never_changes` | The new formats | As strict. The old head has a test of its own |
| `sessions::a_lost_write_ends_…` | The marks' folder is broken after the writer has died, since it now reads its mark first | As strict. Both assertions stay |
| `a_session_that_was_opened_while_the_marker_changed_…` | An error no longer counts as an open session | As strict |
| `failed-commands-take-effect` | `durable-flush on` must succeed before the fence | As strict. `unfenced.rs` still has a switch that fails |
| `stale-memory-is-restored` | `prepare` gets the XML that `restore` gave | As strict. It demands the same refusal |
| `support/lab.sh` | `log_shim` lets writes to `.given-up/` pass | As strict. It is there to fault logging, and it held the reopen's new copy |
| `known_issues/main.rs` | The README has the list, and a row may be ignored | As strict. No older script is ignored |
| `interrupted_commands` | Three new commands are exempt, and `/blockpool/counted/` is not counted | As strict. They read or detach, and hosts write those keys |
| `a_last_host_that_hangs_…`, `the_rest_of_an_adopted_volume_…` | No longer expected to fail | Stricter |
| `hosts/damage.rs`, and the simulator's `manager.rs` | Snapshots give a true `seen` | As strict |
| Simulator, `checks.rs`, `ending.rs` and `model/array.rs` | Late deletes excuse no ruined disk, and no trouble may be left | Stricter |
| `hosts/rig.rs`, and the simulator's sites | New ops. `ReadFurthest` is a `Read`, `FindData` finds nothing, and `clock_may_stop` is off | As strict, but those three new paths are not simulated |
| The lab's scenarios | They set `clock_may_stop=false` | As strict. They measure what they did, and not a VM's default |
| `check/libvirt/boot-host` | /var/lib/blockpool outlives a reboot | As strict, and as on a real host |
| The fuzz target `head`, the head's round trip, `store.cc` | More cases | Stricter |
| Unit tests of `domain.rs` and `activity.rs` | A finer `Layer`, and a new argument | As strict |

## Scripts, against their finders' originals

About 140 differ only in comments, quoting and the like. None of that changes a meaning. `abandoned-hosts-key-cannot-be-revoked` quotes a whole command, but `on` splits it again.

| Script | What changed | Verdict |
|---|---|---|
| `export-steps-back-after-failover` | The first export may lack the batch that didn't count | **Weaker** in one place: the second export is then not compared with anything |
| `half-restored-backup-is-called-finished` | It kills the copy, as the new steps write through no daemon | Stricter. The second run must finish |
| `late-deletes-ruin-restored-folder` | It holds renames too | As strict. A delete now begins with one |
| `reboot-in-postcopy-deadlocks` | The write may be answered, or wait | As strict. One that waits is judged as before |
| `failed-revert-discards-disk-later`, `held-back-lun-returns-with-old-size` | One excuse less, and one check more | Stricter |
| `forgotten-host-makes-new-certificate` | `--allow-older` | As strict. Without it an unrelated refusal hid the bug |
| `small-write-holds-up-all-writes` | Removed | As strict. `partial-write-holds-up-later-writes` shows that bug |
| `orphaned-log-outlasts-ten-seconds` | CI has it in virtual time instead | As strict |
| Eight scripts of open bugs | Ignored, as they depend on a race or on speed | **Weaker.** Only `make check-more` shows those bugs |

## Promises

The text of no promise has become weaker. P7, P64, P75 and the paragraph on clocks are stronger. The product is weaker than the text in two places:

- **P44 and P45.** An owner without a peer now needs etcd and the array for each read. In a run with etcd down, the preview answered a cached read and this version didn't. That is `lone-owner-reads-wait-for-etcd`.
- **A folder that has gone back** can no longer always be reopened, as guarantees.md says it can. An adopted disk's may have to be restored under another name.

## Scripts that are marked as fixed

The 171 new ones were read, and 38 were run to see by which way they pass.

None of those passed through an unrelated refusal. The scripts that need libvirt, 0.2.0 or a site were only read. These prove less than they seem to:

| Script | Why |
|---|---|
| `lone-owner-serves-deleted-disk` | The delete is now refused, so it never reaches the lone owner's read. A copy that detaches, deletes and reads passed too |
| `rejoin-discards-hosts-configuration` | Any mention of a setting or of blockpool.toml passes, even if the join has failed, and before the files are compared |
| `reopen-erases-only-copy-from-volume` | It would also pass if the reopen failed. A copy that demands the reopen passed |
| `interrupted-forget-revokes-host-later` | It passes if the host doesn't come back, for whatever reason |

## After this review

`a_migration_that_fails_hands_nothing_over`, export-steps-back-after-failover, lone-owner-serves-deleted-disk, reopen-erases-only-copy-from-volume, rejoin-discards-hosts-configuration and
interrupted-forget-revokes-host-later got the stricter lines that the reviewer proposed. The scripts that depend on a race stay outside CI until they are made certain.

Two changes came later. The tests of `unfenced.rs` with backlogs now wait for their disks' fingerprints before the fault, since fingerprinting has its turn even during a drain, and its read then hung before any write.
long-zeroing-restarts-at-each-move and release-reads-holes-between-blocks judge how long something takes, so they run alone. Their limits are unchanged.
`interrupted_commands` reads a disk once more if the first read failed, and the head shows that a stopped reopen or reset has landed since the listing. Such a reader must now fail (D16).
`a_disk_is_released_grown_and_adopted` on NFS adds `--reuse-name` where it adopts another file under a released name, which is otherwise refused now.

## After 3bd29fad

Three models that wrote none of these changes read them.

| Verdict | Test | Change |
|---|---|---|
| Weaker | `a_copy_does_not_get_a_deleted_disk_served` | It may pass before its reader has connected, and repeats its delete |
| Weaker | `a_host_without_the_array_…` | Its export need only match in the end, since exports follow the record |
| Weaker | `a_drain_ends_although_no_owner_stays_…` | It was expected to fail. It passes with guests that stay until they have an answer |
| Weaker | `every_planted_bug_is_found` | A unit test plants `OldAnswerCounts` instead |
| Weaker | The check's `proxmox` | It waits 0.5 s for its own socket to close |
| Changed on purpose | `a_lone_owner_answers_no_read_…`, `a_changed_image_…`, `reads_wait_for_an_index_…`, `a_lost_stretch_of_a_segment_…` | They asserted bugs that are fixed |
| As strict | Tests and scripts of an old etcd | They remove the array's note of etcd's age, so that they still reach their scene |
| As strict | stale-copy-migrates-with-own-xml, drain-passes-departed-client, `snapshot_readers`, `revoked_host`, the inventories of identity.rs and `interrupted_commands`, the stand-in virsh | They follow the fixes |
| Stricter | The check's P7 and P49, `harm_during_a_power_cut_…`, `a_stream_is_written_once`, `interrupted_commands`, abandoned-reads-stop-cached-reads, copied-etcd-serves-old-data, emptied-state-folder-strands-host, recovery-forgets-rollout, lost-image-ruins-whole-plain-clone | |

forgotten-pair-serves-reopened-disk and long-zeroing-restarts-at-each-move are unchanged, but reach less. The first ends at a new refusal, and the second sees no moves.

A fourth model read what they had left, up to 01f35fa8. It wrote none of it, and ran nothing.

| Verdict | Test | Change |
|---|---|---|
| Weaker | `a_copy_with_no_record_…` | A copy that lacks only its records was refused, and must now be exported, with the right bytes. The refusal is demanded only once the headers are gone too |
| As strict | `a_copy_that_lacks_a_killed_imports_claim_…` | It removes the note of etcd's age. Both assertions stay |
| As strict | drained-disk-stays-dirty, idle-disk-needs-reopen | The waiting write has one block, and not four equal ones, which went by fingerprint. The final checks stay. It is a changed load, and reading can't show that it still meets the old bugs |
| As strict | `a_revocation_cuts_a_link_…`, `a_lone_voter_unseats_…`, `hosts/guests.rs`, the simulator's guests | An `await`, and new fields. `is_outdated` is always false in these rigs, so they never play an outdated reader |
| As strict | `check/strangers.py` | It asks which version the host speaks |
| As strict | `test_checker.py`: `folder_lacks_a_flushed_write` | It follows the stricter P7, and demands the same verdict |
| As strict | `is_ended` in `lab.sh` | Another process with the same pid no longer counts |
| Stricter | The check's P7 after a rescue | It excused every new head, then only a rescue, and now nothing |
| Stricter | `writing_on_top_of_old_files_…` | An old volume must be reported as just that |
| Stricter | `on_files_a_damaged_trace_…`, by its helper | It waits for the whole trace, and not for 3 s |
| Stricter | `a_write_is_on_the_array_in_ten_seconds_…` | It moved to orphans.rs, must pass, and gets 6 s after the death and not 8 |
| Stricter | The lists in `known_issues/*.rs` | Rows only went from open to fixed. None was removed or newly ignored |

## After 01f35fa8

Up to 0bd27b4f. **The verdicts are model-labelled,** by a model that wrote none of the changes. It only read, so that a script still fails on the unfixed programs is its author's word.
Findings marked † are testers'. Tests that are new in this range were not compared with their finders' originals, but for those named.

| Verdict | Test | Change |
|---|---|---|
| Weaker | failed-start-resets-saved-desktop † | The start now fails before any QEMU runs. The finder's scene is the open failed-qemu-resets-saved-desktop, so the bug as found is not fixed |
| Weaker | arriving-file-is-adopted-in-place † | The command's flushes are delayed by 0.5 s, which gives the file time to grow. slowly-arriving-file-is-adopted has no such help, and is open |
| Weaker | neighbour-lets-tcp-reader-mix † | `reconnect-delay` fell from 90 to 10 s. The reader now gets its error only after that delay, so with 90 it would exceed the script's 60 s. The check for mixed content stays. The delay has since gone back to 90 s, and the 60 s begin at its end |
| Weaker | export-steps-back-from-rescue † | The peer is stopped in order, where it crashed. One assertion is new. restore-drops-interim-rescue has the crashed peer, but judges a restore and not two exports |
| Weaker | former-owners-reader-hangs-after-etcd-outage | The handshake had to end while etcd was down, and may now wait. The script can thus pass with no read sent during the outage, which was its scene. The 20 s and the bytes stay. known-reader-waits-for-etcd covers a running VM's disk. Both are ignored in CI. [It has since been restored](bugs/closed-disks-reader-is-refused-without-etcd.md) |
| Changed on purpose | export-steps-back-after-late-rename | The first export need no longer have the rescued write, and then the second can't be older. That is the fix, and is P7 to the letter. A drain must now bring the write. With a stopped peer the export still steps back: export-steps-back-from-stopped-peer is open. Both are ignored in CI |
| Changed on purpose | `a_drained_array_whose_etcd_is_lost_is_upgraded_…` | It asserts a refusal, and adds `--trust-files`. The final check stays. An upgrade that needed no flag now needs one |
| Open again | lost-path-pins-vm-with-full-buffers | Its fix was undone, and it is expected to fail. A rescue no longer counts as a sign of full buffers |
| As strict | two-hosts-vouch-for-same-copy | The third host is paused until it is no member, and a guest that hangs in the set-up no longer passes. The final check stays. The short pause is left to `SILENT=1`, which guards nothing †, and which no test sets. It is ignored in CI |
| As strict | `a_reopen_says_that_the_volume_waits_for_a_fence_…` | A stopped writer and one more write make the fence certain. The last refusal may first name a living host's fence, but every attempt must fail, and the final text stays |
| As strict | `resetting::a_clone_goes_back_…`, readers-reconnect-to-other-content, restore-takes-another-disks-name | A delete under a reader takes `--force`. The checks stay |
| As strict | dead-tcp-reader-fails-next-backup | Its set-up moved to readers.sh, with the same 90 s. It stays open |
| As strict | moved-seat-spoils-join-token | One more wait in its set-up |
| As strict | `a_boot_from_the_xml_of_a_snapshot_…` | Its wait moved into a function |
| As strict | `empty_run` in over-tcp.sh | Its reboot spares `.records` and `.tcp-users`. That rests on its author's word that a real host has them in /var/lib |
| As strict | `lab.sh`, `known_issues/main.rs`, `scripts/parts.sh`, `check/libvirt/build-root` | Failures say more, `is_gone` waits for all threads, and a build takes a lock. Exit codes and the symptom's line are judged as before |
| Stricter | `check/checker.py`, `check/rig.py` | A step back from a rescue is no longer excused |
| Stricter | `a_token_outlives_its_daemon_…` | It asserts that a delete under a reader is refused, and then forces it |
| Stricter | `however_many_volumes_hang_…` | Two more sizes, and from 2 GiB on every thread must be paid for. The two smaller hosts' threads may still take more than is set aside |
| Stricter | The lists in `known_issues/*.rs` | 17 rows went from open to fixed. None of those at 01f35fa8 was removed or newly ignored. Nine of the 17 were and are ignored in CI |

## Made strict again

A model that wrote none of the easing changed these, and ran each. The rows above describe the tests as they were before. [The older eased tests](eased-tests-and-contradictions.md) have their own page.

| Test | Now |
|---|---|
| `a_copy_with_no_record_…` | The former refusal was the bug previews-snapshot-is-called-damaged, so it can't return. Instead each other file is taken away in turn, and the export must be refused or right. One file is exempt: without the last epoch's only log the export is older, but that copy is the same as a sound snapshot from before the epoch's first batch |
| `a_copy_does_not_get_a_deleted_disk_served` | Its reader surely connects and asks. It stays until a forced delete, and must then get an error or a hang-up, so no time limit decides. A second deleted disk must go at the first delete, with no force |
| `a_host_without_the_array_…` | As soon as the list says that all is logged, the array's files must have each block. Every export until the record must be one of the two right ones |
| `a_drain_ends_although_no_owner_stays_…` | Guests leave after 150 ms again, answered or not. The limit is 60 s, and not 99 stays: it takes 172, or 27 s. The load that had replaced it has a test of its own |
| `every_planted_bug_is_found` | The simulator must find `OldAnswerCounts` again. It does in 3 of 119 trials, and has about 1,000. The unit test stays |
| The check's `proxmox` | No sleep. A QEMU's socket is closed before its `deactivate`, as with a real one |
| export-steps-back-from-rescue | export-steps-back-from-crashed-peer has the finder's crash, and compares three exports. It fails on f518cb3a and 3bd29fad |

## After ad30b6f5

Up to f3a3b64b. **The verdicts are model-labelled,** by a model that wrote none of the changes and ran nothing. No test was removed. New scripts were not compared with their finders' originals.

| Verdict | Test | Change |
|---|---|---|
| Weaker | `a_drain_ends_although_no_owner_stays_for_a_whole_round` | The preview's load is back, which is harder than at ad30b6f5. But it needs 172 stays, and passes only since the preview's limit of 99 became 399. That limit left under a second of slack. No run shows that the new one fails without the fix |
| Weaker | The check's `host_stays_off` | A holder that stayed off was forgotten, and its disks had to be served with no fence. That `forget` is refused now. One scene has an earlier owner with no fence, and another a holder that is fenced first. Neither asserts the refusal |
| Weaker | neighbour-lets-tcp-reader-mix | The finder's delay of 90 s is back, but the read gets 150 s and not 60. The check for a mix stays |
| Changed on purpose | The simulator's `ending.rs` | It reopens a disk later too, and repeats a last upkeep once. At first both excuses were too wide. After this review they take a dead host's late rename, and a fenced session. The limits and the checks of data stay |
| Changed on purpose | `outrun_stamp` and its tests, `a_copy_of_the_memory_is_noticed_…` | A bare pause no longer counts as a copy of the memory, so they also send the job's event. The assertions stay |
| Changed on purpose | `BlockpoolWritersThrottled` in alerts.test.yml | It takes two samples of 0 to reset the alert. A new case demands that one doesn't |
| Changed on purpose | docs/scoreboard.md | The baseline is new, after a fix. In `login` the drain went from 4.59 to 7.28 s and the longest stall from 3.88 to 5.15 s. The busiest driver of `rush` went from 17.7 to 19.9%. [Chance may not explain it all](bugs/read-across-new-write-needs-array.md) |
| As strict | The simulator's `checks.rs` | A layered disk that stays open is no longer taken for reopened. Its base is not judged, but it may lose no write |
| As strict | lost-path-keeps-writes-unlogged | A spare copy's header also ends the wait before the power cut. The write must still be read after the reopen. As before, it allows 25 s and more, where P35 says 10. Tests in `lost_path.rs` have the 10 s |
| As strict | `a_copy_does_not_get_a_deleted_disk_served` | The reader surely asks. Its disk's delete is forced, and a second disk has the plain one |
| As strict | bad-sector-costs-other-blocks, the check's `proxmox`, the stand-in virsh | A mode for plain disks, a wait for the socket instead of a sleep, and more commands |
| As strict | `cells.rs`, `records.rs`, `hosts/guests.rs`, the daemon's `testing.rs`, the simulator's sites and guests | New fields, all `None` |
| Stricter, with a new wait | new-reader-gets-errors-after-reset | All three readers must connect without etcd, at the first try. But it first waits for the disk to close. The scene that this avoids is now listed, as reader-is-refused-amid-change-without-etcd |
| Stricter, with a new wait | `a_flushed_disk_whose_creates_…`, `a_drained_disk_whose_creates_…` | Every disk is reopened. They first wait for the owner's own record, without which reopen-is-silent-without-own-record is open |
| Stricter | former-owners-reader-hangs-after-etcd-outage | It is as it was before it was eased |
| Stricter | abandoned-pair-serves-reopened-disk, restored-array-lacks-session-to-fence, restore-in-place-stops-at-replaced-volume | The advice or the steps must work. The second no longer accepts a fence as the way out |
| Stricter | `a_copy_with_no_record_…`, `a_host_without_the_array_…`, `either_of_the_last_two_hosts_…`, `every_planted_bug_is_found`, the check's P1 | More assertions, or fewer excuses |
| Stricter | The two other tests of `drain_while_moving` | 59 stays, and not 99 |
| Stricter | The lists in `known_issues/*.rs` | 14 rows went from open to fixed, and nine of them were and are ignored in CI. second-drive-lets-reader-mix had got another row's `#[ignore]` by a slip, which was mended after this review |

**Promises, against f518cb3a.** No text is weaker. P7, P64, P75 and the paragraph on clocks are stronger. P49's exception has become a narrower limit.
**P42 is weaker in effect.** If the host that stays off held a disk's log, the reopen itself now waits for a fence, where the preview also took a `forget`. The changelog and the caveat of P42 say so.

## After the last review

| Test | Change |
|---|---|
| `interrupted_commands` | Between a stopped resize and its repeat, the volume may be longer by zeros. A second model found the first form too wide, and this is the narrower one that it proposed |
| damaged-rescue-beats-sound-one | It had lost its scene: it took a spare copy for the peer's rescue, and passed with that and the owner's log as its two copies. It failed once such copies were deleted. It now waits for the rescue, and removes the spare copy. It fails at f518cb3a again |
