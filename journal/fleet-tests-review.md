# A review of the tests that changed with the fleet's features

A model that wrote none of them read each old test, script and episode that has changed since f076587a, and asked whether it is as strict as before.
New tests were not reviewed. Of the changed ones, only the check's episodes were run.

## Weaker

| Test | Change | Verdict |
|---|---|---|
| `blocks_in_two_images_are_kept_once_and_found_for_both` | One long read became 96 with rests between them, and its limits became exact | The new load avoids a race in which a cached block is lost. After this review the old load came back as `few_blocks_are_lost_…`. It used to pass, and is now expected to fail. It costs only speed |
| `workers-strand-a-request` | Added with its fix, and then deleted | A unit test of the budget covers that race. No test on real processes has hundreds of clients on workers |
| `the_site_is_shut_down_and_started` | Uses blockpool's own etcd | No test now shuts down a site that runs etcd itself, although the page covers both |
| The log's property test of pieces | Cuts may be joined, so only half of the cases demand the same cuts | Follows the design. Content and bytes are still exact, and a cut's length has a bound |

## As strict, or stricter

| Test | Change | Verdict |
|---|---|---|
| `truthful_lists` | 256 MiB in the place of 16, and a second demand for progress | The old episode was wrong: guarantees.md has always let writes wait once buffers are full. Stricter about P45. It no longer reads the lists with full buffers, which it only did by chance |
| `host_stays_off`, `a_disk_needs_more_than_n_hosts`, `a_host_that_was_forgotten_and_has_joined_again_…`, `a_host_restarts_on_a_wildcard_address_…`, `a_forgotten_host_that_was_only_paused_counts_again`, `replaced-daemon-hides-clients` | `forget --keep-certificate` | The same scenes and assertions. But a plain `forget` no longer does what it did in 0.2.0. `revocation::` and `revoked_host` test the new meaning |
| The check's looks at files | A disk that `growth` resizes may have one of four sizes | Only there, and its ending demands the last |
| The checker's `_judge_moment` | Takes an earliest line | Unchanged for its old callers |
| `a_drain_returns_although_its_disk_leaves_…`, `a_disk_with_a_lost_snapshot_…`, `adopted-block-is-not-cached`, `no-hole-is-ignored`, `drain-passes-attached-client`, `power-cut-keeps-given-up-writes`, `recover-stuck-on-full-array` | No longer expected to fail | Stricter. Their steps and assertions are unchanged |
| `a_reopen_says_that_the_volume_waits_for_a_fence_…` | Waits until the owner may write the volume | That sets the scene which it asserts on |
| `a_drain_ends_although_no_owner_stays_for_a_whole_pass` | Shares its body with two harder twins | The same numbers |
| `pacing_converges_with_more_hosts_…` | No longer expected to fail | Stricter, with its first limit |
| `both_images_are_held_…`, the guide's test of backups, `many_hosts_leave_a_slow_array_…` | A rollout for a reset, dates for names, and another way to show that guests are there | The same assertions |
| The store's golden folders | Written anew, and one of two plain ones dropped | The format is unreleased. The plain one is still compared byte for byte |
| The store's model | No longer resumes a job, and compares snapshots' changes | Stricter. That step is gone from the writer |
| `the_alerts_and_the_dashboard_name_only_…` | Skips each disk's series | A new test demands those of the dashboard. One in an alert would go unchecked |
| `etcd_is_lost_under_running_guests` | Uses blockpool's own etcd | Its old steps are the first half of `a_sites_own_etcd_is_emptied_…` |
| `bare_hosts_become_a_cluster`, the drill, `etcd_is_lost_with_one_host`, `only_the_array_is_left`, `a_disk_comes_back_without_its_manifest` | Follow their sections to other pages | The same |
| `every_procedure_has_a_test`, `every_quoted_command_fits_the_grammar` | Leaves out proxmox.md, and fills in `$size` | The same for old pages. That page says that its commands are untried |
| The guide's site | Also looks for panics of `blockpool-etcd` | Stricter |
| `interrupted_commands` | A volume is compared at its listed size. `forget` must revoke | Stricter for old cases. A reset or revert that has done nothing yet gets no later data to spare |
| The daemon's tests of clients | Their bench takes `Depart` out of the inputs | The same. Only one test counts them, so a needless one would pass |
| The fuzzer's samples | Only the first three are taken for headers | The fourth is new, and has its own test |
| The tests of heads, manifests, libvirt's sources, the workload's patterns, the pacer, and the disks' rig | New fields and more cases | The same or stricter |

## The last changes of the switch

These are [the last table of the core's tests](switch-tests-core.md#changed-as-the-parts-came-together), compared from 1a0a8d1c to f076587a. Each row there is true.

| Test | Verdict |
|---|---|
| The check's P1 | **Weaker than it need be.** It excuses every write that is repeated after a move or a restart elsewhere, and doesn't ask whether the disk had its bytes. Such a write must still never be lost |
| `a_stream_of_new_data_costs_…`, both | **Weaker.** While they are expected to fail, reads have no limit at all |
| `interrupted_commands`, killed with etcd | **Weaker.** It removes every folder that has a head, and not only those without a manifest. So a delete that leaves its folder would pass in that series |
| `bad-sector-costs-other-blocks` | **Weaker.** It no longer tries a plain disk, and the cause of its one failure is a guess |
| `a_write_back_that_meets_another_mount_…` | The same assertions, but the test does still more of the repair itself |
| `a_disk_whose_folder_is_old_or_damaged_…` | As strict. It sleeps for 15 s and waits for no condition, so a slow machine can still meet the race |
| `harm_during_a_power_cut_…` | Slightly weaker: a refusal that passes is allowed. The content is judged as before |
| `interrupted_commands`, a paused `evacuate` | Justified. Ending the next daemon would be wrong |
| The simulator's check of heads | Justified. It still demands a prospect at that head and position, with a loss and no attachments |
| `drain-passes-failing-volume`, `drain-passes-unseen-lun`, `a_vm_that_was_cut_off_while_…`, `is_ended` | Stricter |
| `a_drain_returns_although_…`, `pacing_converges_with_more_hosts_…` | They pass again |
| `a_dead_host_and_a_killed_writer_…`, the harness's `metrics`, `overtaken-draft-stays`, `overtaken-command-leaves-a-pin`, `the_last_host_that_has_no_room_…`, `the_program_reads_no_variable_…` | As strict |

## Files that are gone since 0.2.0

There are 117. The tests in them have rows in the `switch-tests-…` and `attachments-tests-…` tables, by file, module or name, apart from these:

| File | What became of it |
|---|---|
| `blockpool/src/daemon/clients/tests.rs` | Moved to the crate `daemon`. Each of its 33 tests exists or has a row |
| `log/src/safety/{contents,owner,redo}/tests.rs` | 44 unit tests, deleted with their code. One sentence stands for them, and none was matched with a successor |
| `log/tests/corners/rig.rs` | It had no test. `disk/tests/hosts/rig.rs` succeeds it |
| `audit/{__main__,absences,block_map,content,episodes,lab,nbd_client,record}.py` | The audit's parts. [Its episodes have rows](switch-tests-check.md#the-audits-episodes) |

## What the list of promises lacked

P75 to P83 were in the manual and not in the list. The list also says less than its sources in these places:

- The README's first and third promises have no exceptions. P1 has one for a migration's destination, and P7 one for a layered disk's export.
- P42 has gained a caveat: a plain disk whose folder has gone back isn't reopened before the fence.
- P73 has neither the manual's times, nor its caveats about posing as a server and about an array that goes back while etcd is lost.
- P74 leaves out that each of Proxmox's tasks may be repeated.

No episode had reached prewarming, workers or readers of deleted snapshots, and none aimed at packs. Now two plays in three prewarm, and there are `busy_…`, `snapshot_readers` and `own_boots`.
Three clients with 512 reads of up to 4 KiB each started no worker on a crowded machine. Six with 4,096 tiny reads each do, since the host then never waits for them.

## What the check found meanwhile

These are from 79 plays with the seeds 8101 to 8104, on several builds and at loads of 60 to 200 on 32 cores. None lost a write or read wrongly.

| Play | Finding |
|---|---|
| `release_and_adopt` | It couldn't be played. A new helper had the name of the one that damages files. That is mended |
| `two_programs`, mount, N = 2, 8101 | P3: two drains had no end in 90 s. Owners stayed for 0.64 s on average, and the volume stood still for 40 s at a time. The product is wrong, and it is a known issue |
| `old_files`, mount, N = 1, 8102 | P13: the right folder was put back, and the disk waited, since three epochs had been taken on the old files. That fits the tidying, which now leaves a folder with short files alone. Three probes with idle hosts took no epoch, so the cause is inferred |
| `large_disks`, mount, N = 2, 8104 | P3: two drains of a plain clone had no end in 90 s. Its guest zeroes 3 GiB at a time, in part with `NO_HOLE`. The lab's mount allocates by writing, at 4 s for each GiB, which outlasts most owners. That is the likely cause. The episode can now fill nine tenths of `TMPDIR` |

On 3ea71119 that play of `old_files` held, and that of `two_programs` broke P3 again.
