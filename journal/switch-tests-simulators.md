# The simulators' tests after the switch

There is one simulator, `crates/sim`. Its trials are those of the former `disk-sim`, and drive the real `Host`. The old tests are at 2a92fa1d.

| Test | Promise | Fate | What changed, or what covers it now |
|---|---|---|---|
| `seeds::{ten_thousand_seeds…, every_scene…, deletes_keep…, a_power_cut_leaves…}` | Nothing lost or stale | deleted | They read the ring and etcd's records. `seeds::no_seed_breaks_a_rule` has the same kinds of fault, on 1,000 seeds |
| `seeds::seeds_that_once_failed…` | The same | deleted | A seed means nothing to other code |
| `seeds::a_seed_replays_exactly`, `shared_mount::a_seed_with…` | A failure can be replayed | ported | `a_seed_plays_the_same_every_time`, over every scene |
| `seeds::a_fleet_boots_and_drains…` | Right reads and a drain amid crashes | ported | On the storm model's site, and with lapses too |
| `seeds::every_planted_bug_is_found` | The checks can fail | ported | `planted`. **Weaker:** one seed must find each bug, and not three. The old store's bugs are gone. A hunt may go beyond the 1,000 seeds, so the test also runs the real code on each seed that finds a bug |
| `direct_writes`, `failover` | R24, R23 | deleted | There are no direct writes or rings. The scene `Deposed` serves before a fence, and `HomeWithoutFence` is planted |
| `going_back` (2) | A rollback is noticed | deleted | The scene `GoingBack`, and the store's `going_back` and `sweep` |
| `indexes` | R13 | ported | Half of all trials have the same damage, rot and traces. Those images are read directly, and not through clones, whose image has no index |
| `identity` | R19 | ported | The faults `Unmounted` and `NamesReused`. `BareMountIsArray` now answers reads too: with writes alone, 1,200 trials showed no harm, probably since write-back is read back |
| `shared_mount` (2) | R12 | ported | The scene `SharedMount`, with the real protocol. Only write-back needs a fence now, so reports of a dead host are rare, and need only occur. No rack dies as one |
| `recovery_model` | R26, R35 | deleted | It modelled the steps of commands that no longer exist. `interrupted_commands` stops the real ones at each step. No model covers the new steps |
| `pacing::hosts_with_few_and_many_writers_share…` | Equal shares | ported | Merged into `writers_on_hosts_with_few_and_many…`, which was expected to fail and now passes |
| `pacing::hosts_that_each_get_few_ops_share…` | The same | ported | Its floor under the writes' fairness rises from 0.73 to 0.9. That replaces the shares of ops and the least backlog, which were the ring's, here and above |
| `pacing::an_arrays_own_jitter…` | Jitter is no queue | ported | One disk's batches keep the array only 40 to 60% busy, but take over two writes for each of its ops. So it asks for 0.7 writes for each op, and 0.7 of the steady rate |
| `pacing::hosts_on_long_and_noisy_paths…` | No backlog grows old | ported | Unlogged for under 10 s, in place of unapplied for under 70 s |
| `pacing::a_tenfold_burst…` | No write takes 50 ms | kept | **Now expected to fail:** the longest takes 0.19 s, and the slowest writer gets 99% |
| The rest of `pacing` | | kept | On the storm model's site |
| `history`: `an_acknowledged_write_hides…`, `a_state_is_one_that…` | The checker judges rightly | ported | `a_read_may_be_old_only_if…`, `a_folder_may_lack_later_writes…` |
| `history`: `an_unanswered_write_stays…`, `concurrent_writes_settle…`, `a_ghost_may_not_follow…` | The same | ported | They begin with the same words. Concurrent writes now have one order, that of their arrival (A4) |
| `history`: `a_write_that_a_read_has_shown_to_be_gone…` | The same | ported | `a_revoked_write_that_was_not_there_never_comes`. It may now return in no state |
| `history`: `a_value_is_older_only_if…`, `an_accepted_loss_allows…` | The same | deleted | Their functions are gone. A reopen is recorded as a write of the whole disk, and `ReopenTakesBase` is planted |
| `digest`: `times_and_values_count…`, `redo_format`: `each_kind_of_roaring_container…` | | deleted | With their code |
| `log`'s `corners/ages.rs` | P35 | ported | `src/ages.rs`. The two with jitter were expected to fail, and now pass. Writes hang in place of the whole array, since a move needs a rename. The crash is checked in the folder |
| The storm model's tests of direct writes and the block map | Its checks can fail | ported | To batches, write-back, segments and home volumes |
