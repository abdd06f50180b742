# Attachments: the review of the ported tests

Someone who wrote none of it read the tests' diff from d766f734, and compared the names of all tests before and after by program. A port must keep its trigger and its assertion
about what the guest sees, and no fault test's limits, timing, workload or seed may change.

The ports hold, except as listed below. No script was deleted. Of 1,214 test functions, 26 unit tests were deleted or replaced and 10 other tests were renamed, and a table accounts for each.
The review built nothing and ran no suite, only the scripts that are named here. It didn't read the new tests of libvirt, and only skimmed those of attachments.

The authors' tables: [end to end](attachments-tests-e2e.md), [known issues](attachments-tests-known.md), [the outside check](attachments-tests-libvirt.md), [torture and the audit](attachments-tests-lab.md),
[the daemon, the guide and interrupted commands](attachment-commands.md#tests-that-changed), [corners and the simulator](attachments.md#tests).

## Findings

| Test | What was wrong | Now |
|---|---|---|
| `replaced-daemon-hides-clients`, `older-forget-hides-clients` | They had become vacuous. `disk delete` is refused by the record and asks no host, so nothing tested that a replaced daemon is asked. `image delete` still depends on that | Fixed. Each also has an image's reader, and the refusal to delete that image names the replaced daemon |
| `drain-passes-departed-client` | It passes only with its new detach. Without that, the bug that it was written for is back: the drain succeeds, and the disk stays dirty and waits for a reopen. P36 still promises otherwise | Open again, as `drain-passes-attached-client`. No acknowledged write is lost, and the guide's check after a drain shows it |

## The closed issues

These scripts could have passed because their ghost never writes. So each was also run with one wrong command added, and each then reported overwritten bytes.

| Script | The wrong command | Bytes |
|---|---|--:|
| `unix-relayed-destination-writes-late`, `reconnecting-relay-overwrites`, `silent-source-is-overwritten` | A handover after the source's write | 65,536 |
| `tcp-source-on-one-host` | The same | 4,096 |
| `relayed-vm-outlives-reopen` | An attach under the old VM's name, on its host | 4,096 |

In the first four no command runs after the destination's `attach --incoming`, as required. These closures are sound, but narrower than their names:

- **`relayed-vm-outlives-reopen`, `plain-name-outlives-reopen` and `running-vm-gets-adopted-file`** start no new VM under the old one's name. If one is started on that host, the old VM writes again.
  The daemon used to refuse a process that it knew even then, and `a_process_gets_the_plain_name_…` asserted that. The guarantees now exclude this case.
- **`paused-host-keeps-old-record`** passes because its manager repeats the attach. A single one fails at once while etcd refuses connections. So the start is refused cleanly, where the VM got I/O errors.
  `cut-off-host-refuses-new-vm` passes with a single attach too.
- **`no_ghost_write_lands_while_the_first_writer_stays_connected`** no longer lets the idle connection write. `…_on_a_destination_that_was_idle_…` has that half of the trigger.
- **`unknown-program-is-closed` and `unknown-vm-waits-for-etcd`** need `--multi-conn`. Two programs under separate attachments can't write side by side.
- **`restarted-vm-gets-old-record`** attaches on the VM's host before etcd stops, so that host's record is no longer old. Only an incoming attach can still leave it so.

## Checks and workloads that changed

These go beyond the manager's commands.

| Where | Change | Verdict |
|---|---|---|
| Torture | Up to 30 more episodes, until each half of the time has had direct writes, and commands have been killed and paused. The calm power cut waits for direct writes too | A change of length that attachments didn't call for. It only adds faults, and the checker judges them all. But the assertion that direct writes met both halves is weaker, since the run goes on until it holds |
| Torture | Saved logs don't count as deleted volumes that were left behind | As strict. Volumes are known by their sizes, and none has such a name |
| Torture | A destination's write of the bytes that are there already may be answered without peers | A5 says so. A unit test bounds the exception |
| Torture | A disk that waits gets an attach through the surviving host, and no longer a write. A failed start is repeated after 100 ms, not 4 | Ported. The old VM's host still gets the write |
| Torture | A guest's stay and patience begin when its attach has returned, and a destination writes only once the handover has begun | Fewer moves on a slow machine, and torture can't notice `IncomingMayWrite`. The simulator and the outside check plant it |
| The audit | `too_few_peers` makes the guests on those hosts reconnect. The reader of chains reads ahead | Sound. Without the first, that window had no write to judge |
| The simulator | `undoes_reopen`: between a reopen's swap and its first writer, a saved log need not give the latest state | Accepted. It must still give a state that the disk had, and none from before a drain or a logged mark. The condition looks at the record, and not at whether anyone has read |
| The simulator | `check_not_deleted` allows the answer to a write that was sent before the delete | Weaker for such late answers, but stricter for silent hosts, whose writes it used to allow |
| The simulator | `MovingGaps`: faults every 200 ms (was 150), bursts every 100 ms (was 200), drains at 70% (was 30). `Sleeper`'s guest and `glimpse`'s cut last as long as the longest fault | Changes of workload. They were made so that planted bugs are still found, and not so that a failing seed passes |
| The simulator | Each plan draws one more number, and guests attach | The same seeds are played, but each is another run than before |
| `disk_names` | `disk restore`, also of another disk with `--as`, takes a deleted disk's name with no `--reuse-name` | Two refusals became successes, by decision. No writer can reach that disk, but a reader of the plain name can, and no test guards against that |
| `drain-awaits-departed-clients` | The drain need not wait, or say so. A write before a goodbye may be dropped by a detach | Weaker, by decision, and in its table |

## Deleted and renamed, by name

The daemon's unit tests went with the mechanism that they tested. Their promise is P16, or R28 for the last two, and [their table](attachment-commands.md#tests-that-changed) names what covers it.
What is owed after a goodbye is also in the scripts `goodbye-loses-its-writes`, `shutdown-loses-writes`, `first-write-cuts-off-shutdown` and `first-write-before-a-close-is-lost`.

- `a_first_write_drops_the_disks_hung_up_connections`
- `a_first_write_lets_its_clients_other_connections_finish_their_goodbyes`
- `a_first_write_over_tcp_goes_on_only_if_the_last_writer_says_what_it_said_at_the_handshake`
- `a_first_write_waits_for_an_earlier_one_whose_socket_fills_only_later`
- `a_first_write_waits_for_the_connections_to_its_disk_that_were_arriving_before_it`
- `a_first_write_waits_only_for_a_connection_that_is_behind_when_it_comes_and_not_for_ever`
- `a_goodbye_keeps_its_open_write_and_the_next_writer_waits_for_it`
- `a_process_and_its_forks_write_side_by_side`
- `a_program_that_is_no_relay_outlasts_one_that_may_be_and_displaces_it_in_turn`
- `a_resumed_program_drops_the_open_writes_of_one_that_has_died_although_its_hang_up_is_unread`
- `a_resumed_writer_drops_the_writes_of_a_tcp_client_that_came_between`
- `a_sign_of_life_stands_if_there_is_no_room_to_look_for_a_goodbye`
- `a_tcp_client_that_has_just_begun_to_write_is_closed_by_another_only_after_its_turn`
- `a_tcp_client_that_may_have_died_unseen_reads_on_but_never_writes_after_its_successor`
- `a_writer_goes_on_until_another_process_is_counted_and_then_only_reads`
- `first_writes_on_another_hosts_disk_outlive_a_goodbye_only_while_their_client_listens`
- `held_writes_before_an_uncounted_goodbye_are_all_carried_out_if_their_client_waits`
- `held_writes_outlive_their_client_only_after_a_goodbye`
- `programs_that_are_no_relays_write_side_by_side`
- `the_bytes_that_ask_for_a_sign_of_life_begin_whichever_reply_comes_next`
- `what_a_dead_client_has_left_unread_is_not_taken_beside_a_live_writer`
- `writes_before_a_goodbye_are_not_taken_beside_a_writer_once_their_client_has_ended`
- `writes_over_tcp_that_nobody_can_overtake_are_not_held_and_outlive_their_client_only_after_a_goodbye`
- `a_listing_neither_marks_a_process_nor_clears_it`
- `a_process_is_forgotten_only_once_it_has_hung_up_every_connection`

| Was | Is |
|---|---|
| `a_client_that_died_while_its_writes_waited_does_not_keep_its_disk_in_use` | `a_client_that_has_gone_no_longer_counts_although_its_writes_wait` |
| `a_disk_that_was_deleted_while_a_host_was_cut_off_is_not_restored_in_place_unasked` | `a_vm_that_was_cut_off_while_its_disk_was_deleted_does_not_get_the_restored_disk` |
| `only_a_write_moves_a_disk_that_is_in_use` | `only_a_handover_moves_a_disk_that_is_in_use` |
| `a_host_that_missed_the_reopen_closes_its_connections_from_before` | `a_host_that_missed_the_reopen_serves_no_connection_from_before` |
| `a_member_that_the_operator_cannot_reach_may_have_a_guest` | `a_guest_on_a_member_that_the_operator_cannot_reach_misses_the_reopened_disk` |
| `a_process_gets_the_plain_name_after_a_reopen_only_if_it_had_hung_up_by_itself` | `a_vm_that_reconnects_by_a_constant_name_cannot_write_after_a_reopen` |
| `a_vm_that_reconnects_by_its_pinned_name_is_refused_after_a_reopen_or_a_recovery` | `a_vm_that_reconnects_is_refused_after_a_reopen_or_a_recovery` |
| `reopen_gives_a_guest_that_has_outlived_its_daemon_time_to_reconnect` | `a_guest_that_has_outlived_its_daemon_and_reconnects_late_misses_the_reopened_disk` |
| `no_ghost_write_lands_on_a_connection_that_was_idle_at_its_hosts_last_count` | `no_ghost_write_lands_after_the_first_writer_has_hung_up` |
| `no_ghost_write_lands_if_the_writer_hangs_up_before_its_count_is_confirmed` | `no_ghost_write_lands_if_the_answer_to_a_swap_is_lost` |
| `no_ghost_write_lands_on_another_client_than_the_one_that_was_counted` | `no_ghost_write_lands_on_a_destination_that_was_idle_while_its_source_was_paused` |
| The planted bugs `GhostsMayWrite` and `FirstWriteNotCounted` | [Nine new ones](attachments.md#tests) |
