//! A few minutes of faults under load. The seeds are fixed, but the machine interleaves them anew each time: a failure
//! here is a bug even if the next run passes. Its logs and its record are kept, in the folder that it names.

use blockpool_lab::abilities::Ability;
use serde_json::Value;
use std::process::Command;
use std::sync::Mutex;

/// Runs `blockpool-lab`, and gives its last line. On a small machine, only one runs at a time.
fn passes(arguments: &str) -> Value {
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = (std::thread::available_parallelism().map_or(1, usize::from) < 8).then(|| TURN.lock());
    let output = Command::new(env!("CARGO_BIN_EXE_blockpool-lab")).args(arguments.split(' ')).output().unwrap();
    let (out, errors) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{errors}\n{out}");
    let report: Value = serde_json::from_str(out.lines().next_back().unwrap()).unwrap();
    assert_eq!(report["passed"], true);
    if report["scenario"] == "torture" {
        assert_checked(&report, &["power_cut_leaves_a_past_state", "power_cut_keeps_what_was_flushed"]);
        assert_checked(&report, &["power_cut_costs_seconds", "only_revoked_are_refused"]);
        assert_direct_writes_throughout(&report);
        if report["backend"] != "StandIn" {
            assert_served_without_fences(&report);
        }
        let can_cut = Ability::Namespaces.is_here_or_leave_out("every fault that cuts a host off").unwrap();
        assert_eq!(report["cuts"], can_cut, "whether hosts could be cut off");
    }
    report
}

fn assert_checked(report: &Value, promises: &[&str]) {
    for promise in promises {
        assert!(report["checked"][promise].as_u64() > Some(0), "{promise} was never put to the test: {report}");
    }
}

fn assert_direct_writes_throughout(report: &Value) {
    let (early, late) = report["direct_blocks_by_half"].as_array().unwrap().split_at(1);
    let by_cut: Vec<Value> =
        report["power_cuts"].as_array().unwrap().iter().map(|cut| cut["direct_blocks"].clone()).collect();
    let (calm, rough) = by_cut.split_at(1);
    for (when, counts) in [("early faults", early), ("late faults", late), ("calm cut", calm), ("rough cuts", rough)] {
        assert!(counts.iter().any(|blocks| blocks.as_u64() > Some(0)), "no direct write met the {when}: {report}");
    }
}

fn assert_served_without_fences(report: &Value) {
    assert_checked(report, &["serves_without_fence", "applies_only_after_fence", "rings_are_freed"]);
    for count in ["rings_opened", "guest_moves", "second_deaths"] {
        assert!(report["unfenced"][count].as_u64() > Some(0), "no {count} while an owner was unfenced: {report}");
    }
    let last_cut = report["power_cuts"].as_array().unwrap().last().unwrap();
    assert!(last_cut["disks_with_stretches"].as_u64() > Some(0), "no power cut met a stretch: {report}");
}

fn torture(seed: u64, replicas: usize) {
    let report = passes(&format!("torture --seconds 60 --faults 20 --seed {seed} --replicas {replicas}"));
    assert_checked(&report, &["writes_survive", "reads_are_latest", "array_never_goes_back"]);
    assert_checked(&report, &["no_unsafe_acknowledgement", "clean_data_is_expendable", "no_ghost_writes"]);
    assert_checked(&report, &["works_without_etcd", "works_without_array", "waits_after_loss"]);
}

#[test]
fn the_promises_hold_through_faults_with_one_peer() {
    torture(1, 1);
}

#[test]
fn the_promises_hold_through_faults_with_two_peers() {
    torture(2, 2);
}

#[test]
fn disks_move_while_they_are_overwritten_and_read() {
    let report = passes("run move --seed 3 --hosts 4 --memory 32MiB --desktops 24 --spread 15s");
    assert!(report["migrations"].as_u64() > Some(0));
    assert_checked(&report, &["writes_survive", "reads_are_latest"]);
}

#[test]
fn an_owner_and_its_successor_die_with_full_buffers() {
    let report = passes("run backlog-crash --seed 4 --hosts 5 --memory 32MiB --desktops 20 --array-iops 400");
    for run in report["runs"].as_array().unwrap() {
        assert_checked(run, &["writes_survive", "reads_are_latest"]);
    }
}

#[test]
fn the_promises_hold_on_files_with_the_operators_word_for_a_fence() {
    let report = passes("torture --seconds 30 --faults 8 --seed 5 --backend files");
    assert_checked(&report, &["writes_survive", "reads_are_latest", "clean_data_is_expendable"]);
}

fn crowd(seed: u64, backend: &str) {
    let report = passes(&format!("torture --crowd --seconds 20 --faults 8 --seed {seed} --backend {backend}"));
    assert_checked(&report, &["writes_survive", "reads_are_latest", "array_never_goes_back"]);
    assert_checked(&report, &["clean_data_is_expendable", "no_ghost_writes", "works_without_etcd"]);
    assert!(report["cell_splits"].as_u64() > Some(0), "the cells never split: {report}");
}

#[test]
fn the_promises_hold_while_a_crowd_boots_and_cells_split() {
    crowd(7, "stand-in");
}

#[test]
fn the_promises_hold_while_a_crowd_boots_on_files() {
    crowd(9, "files");
}

#[test]
fn the_promises_hold_on_a_faulty_mount_with_a_fence_agent_and_racing_commands() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let report = passes("torture --backend mount --seconds 45 --seed 7");
    assert_checked(&report, &["writes_survive", "reads_are_latest", "clean_data_is_expendable", "no_io_errors"]);
    assert_checked(&report, &["commands_are_atomic", "nothing_is_left_behind", "never_cuts_power"]);
    assert!(report["unfenced"]["absences"].as_u64() >= Some(3), "a kind of absence is missing: {report}");
    assert!(report["reported_off_by_agent"].as_u64() > Some(0), "the agent fenced nobody: {report}");
    assert!(report["unfenced"]["late_writes_to_volume"].as_u64() > Some(0), "no write came late: {report}");
    let of_mount = ["hang_mount", "fail_mount", "fill_array", "vanish_mount", "restart_file_server", "hung_write"];
    for fault in of_mount.into_iter().chain(["crash_daemon", "daemon_crash_in_write", "pause_daemon", "pause_copies"]) {
        assert!(report["faults_by_kind"][fault].as_u64() > Some(0), "there was no {fault}: {report}");
    }
    for fate in ["killed", "paused"] {
        assert!(report["commands"][fate].as_u64() > Some(0), "no command was {fate}: {report}");
    }
}
