# The tests that changed after f928403

Someone who had made none of the changes read every removed or changed assertion, limit, seed, timing and workload from f928403 to 1d6aa58. Nothing was run for this.
Paths are under `crates/`. `e2e` is `lab/tests/end_to_end`, and `corners` is `log/tests/corners`.

## Changed after 183ea040

Each was read by a model that had not written it.

| Test | Change | Verdict |
|---|---|---|
| `floor/tests.rs`, a longer path | Two tests became one, with 25 and 30 ticks in place of 60 and 100 | Stricter. Three of [the former bounds](the-floors-former-bounds.md) are still not back |
| `unfenced.rs`, three owners | Its cut-off guest is stopped before the drain | The same assertions, but it no longer drains beside a living idle guest |
| `array/tests/files/trials.rs` | The mock is told whom to ask | The same assertions, but the mock now decides that a host is absent. Scripts cover the real decision |
| `golden.rs` | A plain disk has a new baseline, with a witness | As strict. 0.4.0's folder must still open whole |
| `guide/power_cuts.rs` | `rm -rf`, since a host may sweep meanwhile | As strict |
| `relayed-reader-of-0-3-0-mixes` | Two more checks | Stricter |
| `requests_go_on_while_a_region_is_being_replaced` | Replaced by `a_front_end_may_add_and_remove_regions_for_ever` | The delay that it tested was the bug, and served only QEMU, which is not offered those messages |
| `a_bad_stripe_under_the_last_write_…` | The stripe has strange data, and not zeros | Narrower: zeros there look like a rollback, and now stop write-back. That is a known issue |
| `identity.rs`, what is built on a LUN | The LUN is mounted read-only while it is adopted | As strict. It is writable again before each refusal. The old form adopted what is now rightly refused |
| `guide/running_vms.rs` | Two tests also run the guide's new `detach --readers` | As strict, once that was moved behind the delete |

## Changed after dc5e0330

Each was read by a model that had not written it. Nothing was run, except where a row says so.

### Weaker

| Test | Change | Verdict |
|---|---|---|
| `floor/tests.rs`, a much longer path | The whole floor must be back in 10 s, and not in 3. The old bound is an expected failure | **Weaker: [the new floor](one-floor-for-all-hosts.md) fails the old test.** That is a regression of P35, and is listed under lost data |
| The same file, `nothing_is_cut_if_…` | It is gone. A path of 20 ms may cost the floor for 6 s, where it could cost nothing | **Weaker,** for the same cause |
| The same file, a full array | The latency may be three times as long where no buffers fill, and not twice. "Over 1.25 times in under 5% of the ticks" is gone | **Weaker.** Reads pay for it, which is listed as the row `burst-wide` |
| The same file, a queue | The floor must be under 30% after 10 s. It had to be off after 0.4 s | **Weaker,** though the old test described the old rule. `sim/tests/pacing.rs` keeps all its bounds |
| The same file, `a_delay_that_spares_…` | It is gone, and all hosts of the new tests share one path | Weaker, and restored on whole hosts as `a_longer_path_of_one_host_…`. With 250 ms that host's writes grow 9.0 s old, and the others' 5.3 |
| `mend_indexes` in the simulator's ending | Hung reads of indexes are answered before hosts must be idle | Weaker, and restored. Such a read is now a task, but the answer would also have freed bytes that it held. Those must again be gone first. 1,500 seeds pass |
| `resignations-fill-array` | **It failed,** and now allows a full array for up to 3 s, unless the reserve shrinks | Weaker by that moment, and stricter on the reserve. An array that stays full still fails it |
| `relayed-reader-of-0-3-0-mixes` | **It failed** in 4 runs of 40, and now keeps 0.3.0 from dropping its note | Narrower, and justified. The race is in 0.3.0, and the same script forces it as a known issue |
| `check/planted-bugs` | `CommitOnOnePeer` and `SealSkipsLease` have other episodes, and `NoSpareCopy` replaces a name that is gone | Each must still be found. No line plants `RevokedWrites` over vhost-user |

### As strict, or as strict as its promise

| Test | Change | Verdict |
|---|---|---|
| The simulator's checker (1f933e80c) | **Seed 340007646 failed.** A write that was unseen when a head with an owner landed may be passed by those sent before that head | Looser, and still stricter than P33. Take the moment at which the state's newest write was sent. That is before the head, so each write that it passes was unanswered then. Serial numbers are common to all connections, and the floors for reads, drains and flushes are unchanged |
| Its operator | **Seed 340026324 failed.** It also reopens after a helper's late rename for a host that has died | As strict. The reopen still needs every holder gone, and what it gives is still judged |
| `vhost`, `a_device_logs_both_rings_…` | Replaced by `the_next_device_has_all_pages_sent_again_…` | Stricter: all memory is compared, after a request has ended out of order |
| `vhost`, `in_a_migration_each_page_…` | Its ring runs before the log comes | The same exact bits. A new device that is asked for a request between the features and the log is left to `vhost-user-vm-migrates-through-a-restart` |
| `a_failed_migration_leaves_the_source_its_disk` | The handover with the destination's token must fail, and name `--to` | Stricter. The source must still write afterwards |
| `pid` and `is_ended` in `support/lab.sh` | The check of the start time has moved into `pid` | As strict. A signal to a host that has ended now reaches nobody |
| `interrupted_commands`, three scenes | **They failed.** They are set anew until the disk ends in no rescue, a copy has one head, or the power goes while the disk has a peer | As strict: no expectation or limit has moved. The discarded tries are not checked, so no case here puts a rescue back under a later head |
| `catching_up.rs` | An expected failure must pass | Stricter |
| `floor/tests.rs`, standstills and rounds | The first has the same bound. The second went with its subject, and a new test has clocks that differ | As strict |
| `guide::coverage` | docs/daemon.md counts as the developers' | As strict. It was split from an exempt page |
| `check/`, `burst.rs` and the rig of `disk/tests/hosts` | A second front end, more figures and more outputs | As strict over NBD. Over vhost-user the check samples a daemon's memory, and says that it misses short peaks |

## Changed on the day of 15ace60d

Each was read by a model that had not written it.

| Test | Change | Verdict |
|---|---|---|
| The simulator's `make_current` (b14cb835) | A token's era never falls | As strict. It differs only if a lower head lands after the array has gone back. A write would be misjudged only if another token were then served below the old era. etcd's witness forbids that, and that scene never loses etcd |
| The README's test (376cae19) | Ended processes that await their reaping don't count as running | As strict. It now reads every thread, and demands that the listing shows a known process, so its `\|\| true` hides no failure |
| Proxmox's `node.rs` (b6335f02) | It waits for QEMU's greeting, and not only for its socket | As strict: no assertion or limit has changed. That read has no time limit of its own, so a silent QEMU would fail the test later |
| `guide::coverage` (1234f5fa) | Six more pages count as the developers', and the two references of commands need no test of procedures | As strict. Five were split from exempt pages, and the sixth lists promises and has no block. The references are generated, and their commands are still parsed. Links are now checked on every page, which is stricter |
| `guide::coverage` (c3976d4e) | The test is unchanged. docs/benchmarks.md gives a command's options in prose, where its block had no test | As strict. Nothing runs those options, before or after |

## Changed after 26d3484

Each was read by a tester who had not written it.

| Test | Change | Verdict |
|---|---|---|
| Two releases in `e2e/linked_clones.rs` | **They failed** at [the rename that now pins a draft](overtaken-command-leaves-a-pin.md), and pass over it | As strict |
| `a_clone_that_was_paused_across_a_recovery_…` | **It failed** for the same fix, and is held where the file is now made | The same assertions |
| `a_clone_that_has_lost_its_name_…` | **It failed** for the same fix. It waits for the lease to be broken and the image to be open, and not for the bin | The pause is more exact. It proves nothing if the command starves for a second |
| `interrupted_commands`, a clone with a damaged chain | **It failed,** since a lone lost header is now rebuilt. The batch's data is lost too | As strict |
| `a_lost_header_costs_nothing`, `beside_a_lost_note_…` | The last header, and one with its data, must now be rebuilt | Stricter, and as strict |
| `old-clone-volume-keeps-new-map` | It accepts a refusal that asks for `--volume-only`, and adds rot | As strict on data |
| The two scripts of killed drains | They no longer reached their kill, and now demand it | Stricter |
| `a_process_is_forgotten_only_…` | Its process is a known program | The old one pinned the bug |
| `sim/src/cluster/indexes.rs` | Reads of an index fail and hang for good again | Stricter |
| `map_copy`, `salvage`, `Bench` and three scripts of clients | New signatures and options | As strict |
| `small-host-waits-for-fence`, which is new | Its finder's 35 s had become 120 | Weaker, and restored |
| `half-certificates-outgrow-memory`, which is new | It limits what the flood adds, where its first form limited the peak | **Weaker:** it doesn't check P55's 112 MiB |
| `handshake-amid-takeover`, which is new | It waits for the swap, and up to 60 s for the takeover | It proves nothing if the source is stopped first |
| `drain-passes-departed-client`, which is new | The drain has 120 s, and not its finder's 30 | As strict. It passes on any drain that fails or waits, so `drain-awaits-departed-clients` is the fix's real test |
| `a_volume_is_adopted_without_a_copy_…` | An adoption reads 9,192 bytes, not 5,096, [to look for a label](cut-linked-clone-is-taken.md) | As strict: still exact |
| `a_block_that_its_disk_overwrote_elsewhere_…` | It demanded [the drop at once](overwrite-drops-shared-block.md), and now takes that much memory away first | As strict |
| `adopting_an_image_reads_its_content_once_…` | **It failed** for the same search, and counts one more block | As strict: still exact |
| The check's `stranded_logs`, which is new | **Its first play failed,** and it now reboots the hosts, as `recover` advises after a writer's death | Justified, but it reboots more hosts than it must |
| `silent-source-is-overwritten` | **It couldn't set its scene in one run of five,** and [waits for the source's host to have its disk again](silent-source-is-overwritten.md) | As strict for this bug. That host is awake for longer, so a fix that goes on asking would pass more easily |
| `lun-trim-stalls-writes` | It adopts its blank LUN with `--as-is` | As strict |

## Changed after 9614435

Each was read by a tester who had not written it.

| Test | Change | Verdict |
|---|---|---|
| `sim/src/cluster/array.rs` | A stray's fence of its own session no longer makes others' flushes cover its writes | Stricter |
| `interrupted_commands/state.rs` | Hosts must refuse an image without an index | Stricter, though any error counts |
| `interrupted_commands/inventory.rs` | It doesn't count the spare room or the posted marks | Only new items. Nothing bounds the marks that dead daemons leave |
| `corners/damage.rs`, `e2e/redo_logs/damage.rs` | A lone lost header must cost nothing. In `corners`, but not end to end, the old expectations hold with its data damaged too | As strict, or stricter |
| The linked clone without its map, and the unknown marker | Drained zeros must stay. The unknown version is 3 | Stricter, and as strict |
| `goodbye-loses-its-writes`, as `goodbye-beside-a-writer` | **It failed under [one writer at a time](paused-relay-overwrites.md),** and its other writer now reconnects for each turn | As strict on data. Weaker on availability: that writer's connection need not survive |
| `first-write-after-a-close-waits` | Its connections are one process's | It still shows its bug |
| `a_first_write_waits_only_…` | It demanded what allowed [an overwrite](relay-overwrites-earlier-connection.md), and is reversed | Justified. It also guarded against [long waits](many-connections-wait-minutes.md), which are back |
| `a_resumed_writer_…` | It no longer demands that the source stays open | Stricter on data, weaker on availability |
| `held_writes_outlive_…`, and five tests of TCP | They begin after a move, and the old goodbye has a test of its own | After a move, a goodbye that is not yet counted expects no writes, not 128, if its client has ended: [they could overwrite newer ones](goodbye-write-lands-late.md). `held_writes_before_an_uncounted_goodbye_…` demands all of them if it waits, and the other new test if the disk has not moved |
| `logged_without_etcd_after` | A write must be answered exactly if it is logged | Stricter on data, weaker on availability |
| `a_host_that_comes_while_…`, `a_leaving_host_that_crashes_…` | More moments | As strict, and stricter |
| `unused-disk-comes-to-need-a-reopen` | A line of the log also shows that the hosts have looked | As strict |
| `a_lost_header_beside_a_lost_note_…` | That case passes. The expected failure is now `a_lost_part_beside_…`, with its data damaged too | As strict |
| `blocking-client-waits-for-ever` | Its new variants accept one hang-up and a retry | The first scene is as strict |
| `last-hosts-flag-stops-disk`, `a_last_host_that_hangs_in_its_batch_…` | They passed with a fix that was undone, and are expected to fail again | The second stops at its first failing case |
| `sim/src/cluster/etcd.rs` | **`host_messages` failed,** [in the simulator itself](simulated-etcd-panics.md) | The harness was wrong. As strict |
| `abandoned-image-requests-add-up` | **This expected failure once passed,** and has a larger and slower load | As strict. The bug has been fixed since |

## Weaker at 1d6aa58, and restored since

| Where | How it was weaker | Now |
|---|---|---|
| `RemountIgnored`, `MapTrustedAfterRemount`, `StaleReadEntersMap`, `BareMountIsArray` | Each also switches off the checks of R34. Witnesses are a sample, so their guards are still needed | In `corners/rollbacks.rs`, with the checks on, `a_new_mount_that_spares_the_witnesses_…` fails without the first's guard, and without either of the second's two that compare mounts. `a_bookmark_is_not_believed_beside_a_note_…` fails without its third, in `Bookmark::fits`. `a_slow_read_does_not_bring_back_…` fails without the third's. The fourth is planted in the simulator's array. Its real guard is in `array`, where no check of R34 runs, and `nothing_is_done_on_a_bare_mount_point_…` tests it |
| `sim/src/cluster/indexes.rs` | Every index was wholly repaired after 0, 2, 10 or 30 s, so a host that failed to rebuild a block only waited | No 0. Where the image is sound, a block stays damaged for good if all that it lists are sound. A host that accepts no rebuilt block fails `sim/tests/indexes.rs`. Reads fail and hang for good again. Damage on two levels is still repaired, since a host must now wait for that (R13) |
| The mount's fault `fail` | It gives writes `EREMOTEIO`, [rightly](eio-write-lands-late.md). So no test drained a disk after a write's `EIO` | The script `local-eio-needs-no-fence` does, on plain files, on that host and the next. No write may be held to "still land". With `ETIMEDOUT` that check fails it, though the drains succeed. No test does this on a device |
| The planted bug `RedoLogNotFlushed` | It also leaves out two notes, so nothing found the loss of the takeover's flush alone | `a_takeover_flushes_the_note_that_a_dead_owner_has_left_in_a_cache`, in `corners/redo_log.rs`. It fails with only that flush left out |
| `corners/lost_etcd.rs`, `a_takeover_goes_on_if_the_recovery_does_not` | It read only from the running hosts | It also reads from new hosts that have only the array |
| `e2e/redo_logs/damage.rs`, `one_flipped_bit_before_a_power_cut_…` | The file that is kept of `batch` needed only to exist | Its size and every block of its chain, with the flipped bit, must be as before the restart. Its notes are not compared, since a host takes the disk over meanwhile |

## The saved logs' tests (1d6aa58)

**The old tests were wrong, and the new ones are as strict.** 64 entries are a burst, which is logged after a quiet second whatever the interval (`policy/pacing/urgency.rs:263`). The old writes had 128 blocks of data.
If that second passed, the tests that demand a saved file failed with nothing lost, and the others passed without saving anything.

| | Before | Now |
|---|---|---|
| The last write | 128 blocks and 256 KiB of zeros | 61 blocks and 8 KiB of zeros: 63 entries at most. Its client stays connected, so no other rule logs it |
| Pages, of 60 entries | Three or more | Two. The second has a block of data and the zeros |
| The bad bits at 10, 100, 10,000 and in block 62 | The file's head, the first page's header and data, the second page's data | The same. Block 62 is now a copy's last |
| The late file's old write | Wholly overwritten by the new | The same |
| A page in the middle | Here | Only in `a_saved_log_that_does_not_fit_in_memory_…` (50 pages, the hosts' reader) and the fuzz target `saved_log` (up to five, the commands') |

## Bounds on speed or size that moved

None is a limit of a fault test.

| Test | Before | Now | Cost |
|---|---|---|---|
| `sim/tests/pacing.rs`: p99 of reads, twice | 15 ms | 18 ms (17.3 measured) | [Recorded](rollback-in-place.md) |
| The least share of a writer | 2.8 and 2.0 | 2.5 and 1.85 (2.57 and 1.90) | The same |
| The oldest dirty block on long paths | 60 s | 70 s (67.8) | The same, and [here](unawaited-batch-lost-silently.md) |
| `a_stream_of_new_data_costs_…` | 1.1 times the ops | 1.1, and 0.1 for reads | [Recorded](cost-of-the-fixes.md) |
| A durable flush | 2 round trips | 6, exactly | [Recorded](batch-and-note-lost-silently.md) |
| A cold boot with an index | As without | 1.05 times the time, 2.1 times the ops | [Recorded](changed-image-served.md) |
| The pool's counts of ops, in `speed.rs` and `sharing.rs` | All | Without the index's | The same |
| Blocks that the pool reads again | 0 and 0 | 128 and 11 | The same |
| Blocks that the pool keeps | The distinct ones | 5 more, of the indexes | Only here |
| Bytes read for a whole clone, in `e2e/indexes.rs` and `monitoring.rs` | | Less one reading of the image | [Recorded](changed-image-served.md) |
| Threads that are left beside hung volumes | 64 | 4 each way | [Recorded](threads-outgrow-memory.md) |
| Exact counts: an adoption's bytes, and the reads of a check | | 1,000 for each place of a label, 1 for a mark, 2 witnesses | Only here. They are still exact |

## The old test pinned wrong behaviour

| It demanded | Now |
|---|---|
| A client that waits is served across a reopen (`damage.rs`, `status.rs`, `recovery/mod.rs`, the guide) | [The reopen is refused](reopen-under-running-guest.md), and a new client reads and writes |
| The first reopen, or `--all`, gives up damage | It is refused once, and the disk must be named |
| A name is used again without a word | `--reuse-name`, with a test of the refusal |
| One process is the same VM for good | The lab's clients [announce each as new](plain-name-outlives-reopen.md) |
| One bad bit in a header or a block costs the chain | [It takes two](bad-header-costs-the-chain.md), and a bad block costs only itself. The content is checked |
| Lost writes stay on a reopened volume | [They are gone](reopened-volume-keeps-lost-writes.md). The old checks of leftovers run after `recover` |
| A linked clone refuses `--volume-only` | [It is served](clone-without-map-has-no-way-out.md). Without a note and without the option it still refuses |
| A paused `recover` loses writes, a peer "can't log", and a provisional batch has no room | Every write is read back, with any one host silent |
| Reads go on without their piece of the index, and files are served with no index | They wait, and must be right afterwards. A miss still reaches the array before the piece |
| The last host can't leave before the fence | [Two tests](shutdown-in-a-failover.md), which drain afterwards |
| An agent's exit code alone means off, and a container's boot id proves a reboot | The agents print their status, and the guide's machines change the id on the array |
| A refusal advises `qemu-img convert` | It advises no tool |
| A switch fails and takes effect, and a reopen can't be repeated (the guide) | Both succeed |
| A delete goes on beside the torture's silent extra members | They answer that one question |

## As strict, or stricter

| What | Why |
|---|---|
| The planted bug `FirstWriteNotCounted` | It moved from `connect` to `accept`, since a connection can now lose its count. It still skips every count, and must still show as a wrong read |
| `ProvisionalCounts`, `ProvisionalNeverCounts` and three situations are gone | No host writes such a batch. A test in `fuzz/src/redo.rs` holds the reader to both rules. Eleven bugs were added |
| The simulator's loss of etcd may end after 1 ms, not 2 s | It checked only if all was logged. It now checks every time, with up to three hosts silent, and also at swaps and amid replies |
| `corners/lost_etcd.rs` asks for saved, not logged. `copies_count_for_as_long_as_…` is gone | Checked before and after logging. Its subject went with the provisional batches |
| `a_small_host_that_many_full_logs_move_to_…` | The upper bound holds for the old logs and for longer ones. One of them must reach the lower |
| The torture [goes on until it has met what it must](torture-covers-by-luck.md), and [an absent host has a guest](absence-meets-no-guest.md) | Every added round is checked too. No promise's limit has moved, but the first split and a direct write have 90 s more to come |
| A changed image is read with no piece loaded first. A drain's note must list its blocks. A takeover must end | Stricter |
| Copies of the array are repeated if a notice vanishes. A test waits until its command has stopped. `image list` comes before a read | Races of the tests |

## New exceptions in the checkers

Each is for a case that was not checked before.

| Exception | Its limit |
|---|---|
| `SparedWitnesses` | Only in the new seeds of rollbacks in place, in 10 of 3,000 at most. [A known issue](old-volume-passes.md) |
| An unanswered write may return from a saved log (`sim/src/trial/lost_etcd.rs:216`) | Only with more than N holders gone. [A known issue](unanswered-write-returns-after-a-move.md) |
| A request fails that needs a rotten block of an image | Only for that block, and not for a whole clone |
| Interrupted commands don't count spare chutes, `progress/` and `former-disks/`, and drain after a recovery before they count | Saved files are counted. Nothing there bounds the spare chutes |

## What had been eased before f928403

| What | Now |
|---|---|
| Only the operator's mount is cut during `recover`, and disks are drained before etcd is lost | Undone |
| A deleted clone may be back without its writes | Undone |
| The test flushes drafts, and removes half-made files | Still so |
| Damage to the newest note may hide a provisional batch | Undone |
| The same for a lone note, and a redo log with only one is skipped | Undone for a new redo log. A later ring's first note is excused until a host relies on it, and so is a torn other slot |
| A write that a read has shown to be gone may return after a power cut | Undone. The exception above is new |
| While a copy is in place the array and the marks are not checked, and reads of the ring may fail | Still so. Undone: drained blocks may be unlisted, and a rollback in place spares the volume |
| The simulator changes no images, and the pool refuses a changed block only once its piece is there | Undone |
| A former stray gets 10 s more to fail over | Still so |
| A report in a tenth of the seeds, not half | Still so |
| Fairness of 0.80, 0.73 and 0.89 | The last is 0.9 again. The others are still so, and their aims are tests that are expected to fail |
| Planted bugs count as found by a stuck disk, or a ring that isn't freed | Still so |
| The model exempts the late retirement | Undone |
| The torture doesn't check promise 4 for a disk that is ever write-through | Still so |
| It excuses a failed read through every host, and for 1 s after the fault | Still so |
| Its racing commands and write-through rest while an owner is unfenced, and the watcher sees no linked clone | Still so |
| The audit excuses unlisted blocks, and lacks hashes, agents, NFS, full arrays and damage | Still so in `audit/` |
| No bound on the busiest host, two tests of a restored etcd gone, no rack reported off on real processes | Still so |
| No test of a removal that reads the marker again | In part: `a_delete_that_wakes_after_a_recovery_retires_no_manifest` holds a delete before its retirement, not after |
| The patched guest's 15%, the full array's figure, the pool's bound on guesses, the failure detector's counts | Still so. The pool's bound now also leaves the index's ops out |

## The parts of the wait

A model that tested the latest fixes found that `no_write_is_quicker_…_add_up` could no longer fail on its sum, since ac5801db had put the remainder, `unseen`, into it. The sum is again of parts that the desktop times itself, within 1%. The hosts' parts must also not exceed the wait by 1%, and must cover at least 1 s of it. `unseen` has no bound as a share, since it grows with the load: it was 5% to 17% at a load of 200 on 32 cores.

## Beside the work on logins

| Test | Change | A second reader's verdict |
|---|---|---|
| `garbling-path-gives-up-sound-blocks` | It had a race in which nobody sees damage, so it lets a reopen succeed that loses nothing. `garbling-path-hides-last-batch` demands the refusal | Weaker, since any error passed. Other errors now fail it again, which nobody else has read |
| `old-saved-log-overwrites-lun`, `an_old_folder_overwrites_no_lun…` | They delete the hosts' traces first, or `recover` would refuse the old copy | As strict |
| `few_blocks_are_lost_…` | Its load began to pass, and is now a passing test with the same limits. The expected failure has smaller hosts | As strict |
| `trim-erases-witness` | Its load is a regression test now. The expected failure has a file in 128 pieces, and a short write that no sample meets | It still shows the bug |
| `detach-passes-leaving-peer` | It waits for the new words for a host without etcd | None. Its checks are unchanged |
