//! Each planted bug fails a test that passes without it.

use crate::disk::{Disk, plain};
use crate::{bounds, going_back, model, rules, staging, sweep};
use blockpool_store::Settings;
use blockpool_store::planted::{BUGS, Bug, plant};

fn test_that_finds(bug: Bug) -> fn() {
    match bug {
        Bug::OtherBytesInPlace
        | Bug::WriteNotDurable
        | Bug::OldRescueStandsIn
        | Bug::TornTakenForWhole
        | Bug::DeletesWorkInProgress
        | Bug::DeletesLaterEpochs
        | Bug::CleansOpenSegment
        | Bug::SnapshotNotNeeded
        | Bug::JobOutlivesReset => || model::SEEDS.for_each(|seed| _ = model::play(seed)),
        Bug::WritesBackUncounted | Bug::HomeNotFlushed => {
            rules::only_what_counts_is_written_back_and_it_is_flushed_before_the_map_points_there
        }
        Bug::BlockUnchecked | Bug::OneHeader | Bug::OneMap | Bug::NothingGivenUp => sweep::an_aged_disk,
        Bug::RecordIgnored => sweep::a_rescued_disk,
        Bug::CheckpointInOneFile => sweep::a_closed_disk_loses_only_the_blocks_that_a_long_run_of_damage_covers,
        Bug::PageUnchecked | Bug::OlderLayerExposed => {
            rules::a_lost_layer_stops_upkeep_but_not_logging_until_its_blocks_are_written_again
        }
        Bug::DamagedSegmentDropped => rules::the_cleaner_keeps_a_segment_with_a_failed_block_which_may_come_back,
        Bug::NoReadBack => rules::a_batch_doesnt_count_if_the_array_goes_back_at_any_point_of_it,
        Bug::WritesNotSampled => going_back::a_batch_survives_going_back_to_its_own_middle,
        Bug::StagedNotSampled => going_back::a_staged_batch_survives_going_back_to_any_moment_of_it_or_the_one_before,
        Bug::DeletesStaged => staging::staged_batches_outlast_the_checkpoints_and_sweeps_before_them,
        Bug::NewFilesUnconfirmed => going_back::a_checkpoint_doesnt_count_without_its_layer,
        Bug::OrphanTakenForEnd => going_back::a_checkpoint_that_was_written_after_a_restore_is_not_the_end,
        Bug::DeletesAfterRollback => rules::nothing_is_deleted_from_a_folder_that_has_gone_back,
        Bug::TailUnbounded => bounds::opening_reads_a_bounded_tail_even_if_no_owner_stays_for_long,
        Bug::CacheUnbounded => bounds::memory_is_bounded_however_large_the_map,
        Bug::NeverCleans => bounds::space_follows_live_data_through_overwrites_trims_and_snapshots,
        Bug::HomeNotSampled => rules::a_home_volume_that_has_gone_back_stops_write_back_and_deleting,
    }
}

#[test]
fn each_planted_bug_is_found() {
    let is_missed = |(_, bug): &&(&str, Bug)| {
        let bug = *bug;
        let test = move || {
            plant(bug);
            test_that_finds(bug)();
        };
        std::thread::Builder::new().name(format!("{bug:?}")).spawn(test).unwrap().join().is_ok()
    };
    let missed: Vec<_> = BUGS.iter().filter(is_missed).collect();
    assert!(missed.is_empty(), "{missed:?}");
}

#[test]
fn a_writers_invariants_show_a_bug_before_it_does_harm() {
    let after_checkpoint_beside_job = || {
        let mut disk = Disk::new(plain(64), Settings::tiny());
        disk.write(0..8);
        let counted = disk.checkpoint().position();
        let _job = disk.writer.upkeep(counted, true).expect("a write-back is due");
        disk.write(8..16);
        disk.checkpoint();
        disk.writer.check_invariants()
    };
    assert_eq!(after_checkpoint_beside_job(), Ok(()));
    plant(Bug::DeletesWorkInProgress);
    assert!(after_checkpoint_beside_job().is_err_and(|rule| rule.starts_with("S11")));
}
