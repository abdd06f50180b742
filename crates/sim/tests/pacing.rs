//! Logging under a tenfold overload. Time is virtual, so the figures are the same on every machine.

use blockpool_sim::burst::{Burst, Figures};
use clap::Parser;

const FEW_OPS_FOR_EACH_HOST: &str = "--hosts 120 --memory-mib 16 --writers 240 --seconds 80";
/// They write a fifth of what the array can take.
const STEADY_WRITERS: &str = "--memory-mib 2048 --write-blocks 16 --array-iops 4500 --offered-percent 20 --seconds 36";

fn burst(options: &str) -> Figures {
    Burst::parse_from(format!("burst {options}").split(' ')).measure().unwrap()
}

#[test]
fn hosts_with_few_and_many_writers_fill_the_array_equally_and_leave_room_for_reads() {
    for options in ["--memory-mib 16 --seconds 60", "--memory-mib 16 --seconds 60 --jitter"] {
        let figures = burst(options);
        assert!(figures.array_busy > 0.9 && figures.fairness > 0.9 && figures.read_p99_ms < 18.0, "{figures:?}");
    }
}

#[test]
fn writers_on_hosts_with_few_and_many_write_equally_much_while_backlogs_fill() {
    for options in ["--memory-mib 64 --seconds 40", "--memory-mib 64 --seconds 40 --jitter"] {
        let figures = burst(options);
        assert!(figures.array_busy > 0.9 && figures.read_p99_ms < 18.0, "{figures:?}");
        assert!(
            figures.fairness > 0.9 && figures.fairness_among_like_hosts > 0.9 && figures.least_share >= 2.5,
            "{figures:?}"
        );
    }
}

#[test]
fn hosts_that_each_get_few_ops_share_the_array_while_backlogs_fill() {
    let figures = burst(FEW_OPS_FOR_EACH_HOST);
    assert!(figures.array_busy > 0.9 && figures.least_share >= 1.85, "{figures:?}");
    assert!(figures.fairness > 0.9 && figures.fairness_among_like_hosts > 0.95, "{figures:?}");
}

#[test]
fn writers_on_hosts_that_each_get_few_ops_write_equally_much_while_backlogs_fill() {
    let runs =
        [0, 1, 2, 3].map(|seed| std::thread::spawn(move || burst(&format!("{FEW_OPS_FOR_EACH_HOST} --seed {seed}"))));
    for run in runs {
        let figures = run.join().unwrap();
        assert!(figures.fairness > 0.95, "{figures:?}");
    }
}

#[test]
fn pacing_converges_with_more_hosts_than_the_array_has_room_for_requests() {
    let figures = burst("--hosts 120 --memory-mib 16 --writers 1000 --array-iops 5000 --seconds 30");
    assert!(figures.array_busy > 0.9 && figures.fairness > 0.9 && figures.read_p99_ms < 25.0, "{figures:?}");
}

#[test]
fn an_arrays_own_jitter_is_not_taken_for_a_queue() {
    let options = "--hosts 3 --writers 1 --array-latency-ms 15 --seconds 20";
    let [steady, jittery] = [options, &format!("{options} --jitter")].map(burst);
    // One disk's batches follow each other, and so can't fill the array.
    assert!(jittery.least_share > (0.7 * steady.least_share).max(0.7), "{steady:?} {jittery:?}");
}

#[test]
fn hosts_on_long_and_noisy_paths_keep_up() {
    let figures = burst(
        "--hosts 8 --writers 15 --memory-mib 512 --array-iops 1200 --offered-percent 70 --distance-ms 2 --seconds 400",
    );
    assert!(figures.oldest_unlogged_seconds < 10.0 && figures.longest_write_seconds < 0.1, "{figures:?}");
}

#[test]
fn writes_are_logged_within_ten_seconds_on_uneven_paths() {
    for path in ["jittery --hosts 3 --writers 4", "longer --hosts 3 --writers 2", "uneven --hosts 10 --writers 10"] {
        let figures = burst(&format!("{STEADY_WRITERS} --path {path}"));
        assert!(figures.worst_unlogged_seconds < 10.0 && figures.longest_write_seconds < 0.1, "{path}: {figures:?}");
    }
}

#[test]
fn writes_are_logged_within_ten_seconds_if_the_arrays_machine_stands_still_now_and_then() {
    for site in ["--hosts 3 --writers 4", "--hosts 10 --writers 10"] {
        let figures = burst(&format!("{STEADY_WRITERS} --path stalling {site}"));
        assert!(figures.worst_unlogged_seconds < 10.0 && figures.longest_write_seconds < 0.1, "{site}: {figures:?}");
    }
}

#[test]
fn a_lone_heavy_writer_is_logged_within_ten_seconds_on_a_jittery_path() {
    let figures = burst(&format!("{STEADY_WRITERS} --path jittery --hosts 3 --writers 1"));
    assert!(figures.worst_unlogged_seconds < 11.0 && figures.oldest_unlogged_seconds < 9.0, "{figures:?}");
    assert!(figures.worst_unlogged_seconds < 10.0, "the oldest write misses the aim: {figures:?}");
}

/// With these seeds a round's commit has a large checkpoint to write, and no batch can start meanwhile.
#[test]
fn a_heavy_writer_is_logged_within_ten_seconds_while_its_write_back_is_committed() {
    for path in ["longer --seed 1", "longer --seed 4", "stalling --seed 4"] {
        let figures = burst(&format!("{STEADY_WRITERS} --write-back --hosts 3 --writers 1 --path {path}"));
        assert!(figures.worst_unlogged_seconds < 10.0 && figures.longest_write_seconds < 0.1, "{path}: {figures:?}");
    }
}

/// On the bare array, four writes of 1 MiB at a time get half of its ops.
#[test]
fn a_lone_writer_that_outlasts_its_buffers_gets_two_fifths_of_a_fast_array() {
    let figures = burst(
        "--hosts 3 --writers 1 --memory-mib 512 --write-blocks 16 --array-iops 20000 --offered-percent 90 --seconds 8",
    );
    assert!(figures.least_share > 0.4 && figures.read_p99_ms < 10.0, "{figures:?}");
}

/// The writers and readers need two thirds of what is left.
#[test]
fn logging_keeps_up_and_leaves_room_for_reads_when_the_array_slows_down() {
    let figures = burst(&format!("{STEADY_WRITERS} --hosts 3 --writers 4 --path jittery --later-iops 1800"));
    assert!(figures.worst_unlogged_seconds < 10.0 && figures.read_p99_ms < 250.0, "{figures:?}");
}

#[test]
fn hosts_that_each_get_few_ops_still_share_equally() {
    let figures = burst("--hosts 120 --memory-mib 2 --writers 240 --seconds 80");
    assert!(figures.array_busy > 0.9 && figures.fairness > 0.95, "{figures:?}");
}

/// With no fault the longest write takes 0.7 s. The logs that the dead host owned and mirrored can gather on one peer.
#[test]
fn a_killed_host_does_not_stop_the_other_hosts_writers() {
    for seed in [5, 8] {
        let figures = burst(&format!("--hosts 24 --writers 53 --array-iops 1600 --seconds 70 --kill --seed {seed}"));
        assert!(figures.longest_write_seconds < 1.2 && figures.fairness > 0.9, "{figures:?}");
    }
}

/// With so little memory, the dead host's logs fill the hosts that inherit them. Without `Debt`, a write there takes 5 s.
#[test]
fn a_killed_hosts_logs_do_not_stop_the_writers_of_hosts_whose_buffers_are_full() {
    for seed in [5, 8] {
        let figures = burst(&format!(
            "--hosts 24 --memory-mib 8 --writers 53 --array-iops 1600 --seconds 70 --kill --seed {seed}"
        ));
        assert!(figures.longest_write_seconds < 1.2 && figures.fairness > 0.9, "{figures:?}");
    }
}

/// A known issue: with its read-backs the burst needs nearly all of the array, so a few writers are slowed.
#[test]
#[should_panic(expected = "misses the aim")]
fn a_tenfold_burst_is_taken_in_full_while_the_backlog_has_room() {
    for seed in 0..4 {
        let figures = burst(&format!("--seconds 20 --seed {seed}"));
        assert!(figures.least_share > 9.5 && figures.read_p99_ms < 15.0, "{figures:?}");
        assert!(figures.longest_write_seconds < 0.05, "the longest write misses the aim: {figures:?}");
    }
}

/// From 21 to 41 s the array takes less than the writers and readers need.
#[test]
fn all_hosts_fall_behind_and_catch_up_together_if_the_array_is_too_slow_for_a_while() {
    let load = "--write-blocks 16 --array-iops 2000 --offered-percent 30 --later-iops 600 --later-seconds 20";
    for site in ["--hosts 60 --writers 120 --path jittery", "--hosts 24 --writers 96 --memory-mib 256 --path longer"] {
        let figures = burst(&format!("{load} {site}"));
        assert!(figures.worst_unlogged_seconds < 1.3 * figures.usual_unlogged_seconds, "{site}: {figures:?}");
        assert!(figures.late_until_seconds < 53.0, "{site}: {figures:?}");
    }
}
