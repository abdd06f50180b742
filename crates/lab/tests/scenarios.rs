//! Small runs of the scenarios, and proof that their checks can fail.

use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, SystemTime};

use blockpool_lab::abilities::Ability;
use blockpool_lab::array::{Control, Options};
use blockpool_lab::content::{BLOCK_BYTES, Image};
use blockpool_lab::desktops::trace::Trace;
use blockpool_lab::desktops::{Assignment, Group, Kind, Ledger, Load, Outcome, Plan, disk_name};
use blockpool_lab::scenario::volumes::Volumes;
use blockpool_lab::scenario::{Coverage, Report, Start, name};
use blockpool_lab::scenario::{Rival, Scale, Scenario, Setup};
use clap::Parser;
use tokio::runtime::Runtime;

const LAB: &str = env!("CARGO_BIN_EXE_blockpool-lab");
const SAMPLE: u32 = 64;

fn run(arguments: &str) -> Report {
    run_as_given(&format!("{arguments} --hosts 3 --memory 256MiB --sample 64 --spread 3s --array-iops 100000"))
}

fn run_as_given(arguments: &str) -> Report {
    let output = Command::new(LAB).arg("run").args(arguments.split(' ')).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_str(String::from_utf8(output.stdout).unwrap().lines().last().unwrap()).unwrap()
}

#[test]
fn a_storm_reads_less_from_the_array_with_a_cache_and_least_with_a_pool() {
    let [array, per_host, pool] = ["array", "per-host", "blockpool"].map(|rival| {
        // With one desktop of each image on a host, its own cache has nothing to share, and reads ahead in vain.
        let report = run(&format!("storm-small --desktops 36 --against {rival}"));
        assert!(report.scaled);
        assert_eq!((report.figure("desktops/count"), report.figure("desktops/errors")), (Some(36.0), Some(0.0)));
        assert_eq!(report.figure("desktops/attaches"), Some(if rival == "array" { 0.0 } else { 36.0 }));
        report
    });
    let read_ops = |report: &Report| report.figure("array/read_ops").unwrap();
    assert!(read_ops(&per_host) < read_ops(&array));
    // Each of the three hosts runs all six images twice. Unlike the ops, this figure doesn't grow with read-ahead.
    assert!(per_host.figure("array/reads_per_distinct_image_block").unwrap() < 4.0);
    assert!(read_ops(&pool) < 0.6 * read_ops(&per_host));
}

#[test]
fn many_desktops_boot_at_once_on_one_host() {
    let report = run("warm-boots --desktops 8");
    assert_eq!((report.figure("desktops/count"), report.figure("desktops/errors")), (Some(8.0), Some(0.0)));
}

#[test]
fn desktops_boot_at_once_through_qemu_and_the_rival_leaves_the_hosts_idle() {
    let nbd = run("warm-boots --desktops 3 --through qemu");
    assert!(nbd.figure("desktops/writes") > Some(0.0) && nbd.figure("served_mib/local") > Some(0.0));
    let rival = run("warm-boots --desktops 3 --through page-cache --reads-only");
    assert_eq!(rival.figure("desktops/reads"), nbd.figure("desktops/reads"));
    assert_eq!((rival.figure("desktops/writes"), rival.figure("served_mib/local")), (Some(0.0), Some(0.0)));
}

#[test]
fn desktops_boot_through_vhost_user_on_one_host_and_in_a_storm() {
    for scenario in ["warm-boots", "storm-small"] {
        let report = run(&format!("{scenario} --desktops 6 --through vhost-user"));
        assert_eq!((report.figure("desktops/count"), report.figure("desktops/errors")), (Some(6.0), Some(0.0)));
        assert!(report.figure("desktops/writes") > Some(0.0));
    }
}

#[test]
fn no_write_is_quicker_than_a_delayed_link_and_the_parts_of_the_wait_add_up() {
    if !Ability::Namespaces.is_here_or_skip() {
        return;
    }
    let report = run("storm-head --start rehearsed --alike --round-trip 10ms..20ms --link-speed 300MB --host-cores 1");
    assert_eq!(report.further, "--alike --link-speed 300MB --round-trip 10ms..20ms --host-cores 1");
    assert_eq!((report.figure("desktops/count"), report.figure("desktops/errors")), (Some(12.0), Some(0.0)));
    assert!(report.figure("write_us/p50") > Some(10_000.0));
    // Six alike boots have a quarter of the content of six that share nothing.
    assert!(report.figure("boot_set/image_bytes_per_byte").unwrap() < 0.6);
    let part = |name: &str| report.figure(&format!("wait_split_s/p99/{name}")).unwrap();
    let timed = |name| report.figure(&format!("p99_wait_by_request_s/{name}")).unwrap();
    let (sum, wait) = (timed("opening") + timed("reads") + timed("writes"), report.figure("wait_s/p99").unwrap());
    assert!((sum / wait - 1.0).abs() < 0.01, "{sum} of {wait}");
    // This is the remainder. A busy machine makes it larger, and a host that counts a stretch twice makes it negative.
    assert!(part("unseen") > -0.01 * wait, "{:?}", report.findings);
    // The link's delay alone holds the writes in their host for about 2 s.
    assert!(wait - part("opening") - part("unseen") > 1.0, "{:?}", report.findings);
    assert!(part("peers") > 0.01);
}

#[test]
fn a_wait_for_a_home_that_waits_for_the_array_is_put_down_to_the_array() {
    let programs = Path::new(LAB).parent().unwrap().display();
    let report = run(&format!("storm-head --desktops 6 --array-latency 30ms --programs {programs}"));
    for desktop in ["p99", "mean"] {
        let part = |name| report.figure(&format!("wait_split_s/{desktop}/{name}")).unwrap();
        assert!(part("array") > 1.0 && part("other_hosts") < part("array") / 2.0, "{:?}", report.findings);
    }
}

#[test]
fn one_host_is_measured_and_gives_back_what_was_written() {
    let output =
        Command::new(LAB).args("one-host --only reads,writes --mib 4 --time 50ms".split(' ')).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(String::from_utf8(output.stdout).unwrap().lines().count(), 2 + 10);
}

#[test]
fn the_next_morning_desktops_find_what_they_wrote_on_other_hosts() {
    assert_eq!(run("morning --desktops 18").figure("desktops/errors"), Some(0.0));
}

#[test]
fn a_restart_empties_the_pool_and_a_rollout_brings_new_content() {
    let [warm, restart, rollout] = [Start::Warm, Start::Restart, Start::Rollout].map(|start| {
        let report = run(&format!("storm-head --desktops 18 --vary --start {}", name(&start)));
        assert_eq!((report.start, report.vary), (Some(start), true));
        assert_eq!((report.figure("desktops/count"), report.figure("desktops/errors")), (Some(18.0), Some(0.0)));
        report.figure("boot_set/image_bytes_per_byte").unwrap()
    });
    // Three quarters of the images' content is distinct, and a twentieth of the new versions' is new.
    assert!(warm < restart / 2.0 && restart > 0.6, "{warm} {restart}");
    assert!((0.02..=0.15).contains(&rollout), "{rollout}");
}

#[test]
fn overnight_the_hosts_load_far_more_than_the_boot_and_the_storm_finds_it_in_the_pool() {
    let report = run_as_given("storm-head --start overnight --hosts 3 --memory 1GiB --sample 256 --array-iops 100000");
    let [boot, early, share] = ["mib", "read_before_the_start_mib", "image_bytes_per_byte"]
        .map(|figure| report.figure(&format!("boot_set/{figure}")).unwrap());
    assert_eq!(report.figure("desktops/errors"), Some(0.0));
    assert!(early > 5.0 * boot && share * boot - early < boot / 4.0, "{boot} {early} {share}");
}

#[test]
fn another_builds_programs_are_driven_through_their_own_commands() {
    let programs = Path::new(LAB).parent().unwrap().display();
    let report = run(&format!("login --desktops 6 --start rollout --programs {programs}"));
    assert_eq!(report.figure("desktops/errors"), Some(0.0));
    assert_eq!(report.figure("desktops/attaches"), Some(6.0));
    assert_eq!(report.index, Some(Coverage::Boot));
    // Only an index lets the hosts recognise the old content in a new version.
    assert!(report.figure("array/read_mib").unwrap() < 0.6 * report.figure("boot_set/mib").unwrap());
    assert!(report.figure("dirty/logged_s").unwrap() <= report.figure("dirty/drain_s").unwrap());
}

#[test]
fn two_builds_are_compared_in_turn_and_the_rows_of_two_machines_make_one_page() {
    let dir = tempfile::tempdir().unwrap();
    let results = |arguments: &str| {
        let output = Command::new(LAB).current_dir(&dir).arg("results").args(arguments.split(' ')).output().unwrap();
        (output.status.success(), String::from_utf8(output.stderr).unwrap())
    };
    // Like that of 0.1.0, the earlier build's lab knows no indexes and can't play these scenarios.
    let (old, lab) = (dir.path().join("old"), dir.path().join("old/blockpool-lab"));
    std::fs::create_dir(&old).unwrap();
    std::os::unix::fs::symlink(Path::new(LAB).with_file_name("blockpool"), old.join("blockpool")).unwrap();
    std::fs::write(&lab, format!("#!/bin/sh\n[ \"$1\" != run ] && [ \"$1\" != adopt ] && exec '{LAB}' \"$@\"\n"))
        .unwrap();
    std::fs::set_permissions(&lab, PermissionsExt::from_mode(0o755)).unwrap();

    let (builds, small) = ("--before old --commit new", "--hosts 2 --memory 64MiB --sample 64 --array-iops 100000");
    let (is_ok, log) = results(&format!("head-cold {builds} --rounds 2 --docs one -- {small} --desktops 2"));
    assert!(is_ok, "{log}");
    let turns: Vec<_> = log.lines().filter_map(|line| line.strip_prefix("head-cold with ")?.get(..3)).collect();
    assert_eq!(turns, ["old", "new", "old", "new"]);
    // The lab refuses to run a single desktop, so both of these runs fail.
    assert!(!results(&format!("login {builds} --rounds 1 --docs two -- --desktops 1")).0);
    assert!(results("--combine one two --docs both").0);

    let page = std::fs::read_to_string(dir.path().join("both/results.md")).unwrap();
    let row = |name: &str| -> Vec<&str> {
        let line = page.lines().find(|line| line.starts_with(&format!("| `{name}` |"))).expect(&page);
        line.split('|').map(str::trim).skip(3).collect()
    };
    assert_eq!((row("head-cold")[0], row("login")[7]), ("old → new", "**2 failed**"));
    let [(before, worst_before), (now, worst_now)] = ["head-cold-before", "head-cold"].map(|name| {
        let runs = std::fs::read(dir.path().join(format!("both/results/runs/{name}.json"))).unwrap();
        let runs: Vec<serde_json::Value> = serde_json::from_slice(&runs).unwrap();
        assert_eq!(runs[0]["report"]["index"], if name == "head-cold" { "boot" } else { "none" });
        let [a, b] = [0, 1].map(|round| runs[round]["report"]["wait_s"]["p99"].as_f64().unwrap());
        ((a + b) / 2.0, a.max(b))
    });
    for (cell, figure) in row("head-cold")[1..].iter().zip([before, worst_before, now, worst_now, now / before]) {
        assert!((cell.parse::<f64>().unwrap() / figure - 1.0).abs() < 0.01, "{figure} is not in {page}");
    }
}

#[test]
fn a_workday_mostly_writes_and_a_stream_writes_twice_the_pool() {
    let workday = run("workday --desktops 30");
    let writes_per_read = workday.figure("desktops/writes").unwrap() / workday.figure("desktops/reads").unwrap();
    assert!((1.5..3.5).contains(&writes_per_read), "{writes_per_read}");
    let stream = run_as_given("stream --hosts 2 --desktops 2 --memory 64MiB --array-iops 100000");
    assert_eq!((stream.figure("desktops/write_mib"), stream.figure("desktops/errors")), (Some(256.0), Some(0.0)));
}

#[test]
fn desktops_get_their_own_files_from_the_array_while_a_neighbour_downloads() {
    let report = run("own-files --desktops 4");
    let figure = |path| report.figure(path).unwrap();
    assert_eq!(figure("desktops/errors"), 0.0);
    // Documents are most of what the desktops read, and the restart has left them in no cache.
    assert!(figure("array_read_mib/other") > figure("desktops/read_mib") / 3.0);
    assert!(figure("desktops/write_mib") > 100.0 && figure("downloaders_wait_s/worst") > 0.0);
}

#[test]
fn servers_find_their_own_data_on_layered_and_plain_disks() {
    for scenario in ["servers", "servers-plain"] {
        let report = run(&format!("{scenario} --desktops 3"));
        assert_eq!(report.figure("desktops/errors"), Some(0.0));
        assert!(report.figure("served_mib/array").unwrap() > 0.0);
    }
}

#[test]
fn persistent_desktops_boot_from_what_an_update_has_written() {
    let report = run("updated --desktops 3");
    assert_eq!((report.figure("desktops/count"), report.figure("desktops/errors")), (Some(3.0), Some(0.0)));
    assert!(report.figure("array_read_ops_per_desktop").unwrap() > 20.0);
}

#[test]
fn unaligned_writes_reach_the_array_with_the_rest_of_their_blocks() {
    // The run itself compares every block that was written in part with what the desktop expects there.
    let report = run("unaligned --desktops 4");
    assert_eq!(report.figure("desktops/errors"), Some(0.0));
    assert!(report.figure("desktops/writes") > Some(2000.0) && report.figure("dirty/drain_s").is_some());
}

#[test]
fn a_virtio_guest_reads_the_right_bytes_through_qemu_in_every_setting() {
    let report = run_as_given("qemu --sample 64 --memory 256MiB");
    for way in ["nbd", "nbd_iothread", "nbd_polling", "nbd_long_polling", "file", "file_io_uring"] {
        assert!(report.figure(&format!("{way}/wait_s")) > Some(0.0), "{way}");
    }
}

#[test]
fn a_storm_runs_on_the_mount_and_is_counted_by_the_array() {
    if !Ability::Fuse.is_here_or_skip() {
        return;
    }
    let report = run("storm-small --desktops 18 --backend mount");
    assert_eq!(report.figure("desktops/errors"), Some(0.0));
    assert!(report.figure("array/read_ops") > Some(0.0) && report.figure("array/write_ops") > Some(0.0));
}

#[test]
fn disks_move_while_they_are_overwritten_and_read() {
    let report = run_as_given("move --seed 3 --hosts 4 --memory 32MiB --desktops 24 --spread 15s");
    assert!(report.figure("migrations") > Some(0.0) && report.figure("handover_ms/worst") > Some(0.0));
}

#[test]
fn an_owner_and_its_successor_die_with_full_buffers() {
    let report =
        run_as_given("backlog-crash --seed 4 --hosts 5 --memory 32MiB --desktops 20 --array-iops 400 --spread 20s");
    for crash in ["one_peer_first", "one_peer_second", "two_peers"] {
        assert!(report.figure(&format!("{crash}/unlogged_mib")) > Some(1.0), "{crash}");
        assert!(report.figure(&format!("{crash}/serving_again_s")) > Some(0.0), "{crash}");
    }
}

#[test]
fn one_disk_is_written_at_random_and_its_cost_is_counted() {
    for scenario in ["scatter", "database"] {
        assert!(run(scenario).figure("with_the_drain/array_ops_per_write") > Some(0.0), "{scenario}");
    }
}

/// Only that the instrument works, and that every answer is right: the figures are a benchmark's.
#[test]
fn isolation_is_measured_beside_a_hung_volume_and_a_lossy_peer() {
    if !Ability::Fuse.is_here_or_skip() || !Ability::Namespaces.is_here_or_skip() {
        return;
    }
    let report =
        run_as_given("isolation --trouble hung-volume --trouble lossy-peer --hosts 3 --desktops 3 --spread 6s");
    assert!(report.figure("hung-volume/culprits_mib") > Some(0.0));
    assert!(report.figure("hung-volume/write/p99_ms") > Some(0.0));
    assert!(report.figure("lossy-peer/cold_read/p99_ms") > Some(0.0));
}

/// One desktop's disk on a bare array, which the test can reach behind the desktop's back.
struct Disk {
    dir: tempfile::TempDir,
    plan: Plan,
    array: SocketAddr,
    volumes: Volumes,
    runtime: Runtime,
}

impl Disk {
    fn new() -> Disk {
        let (dir, runtime) = (tempfile::tempdir().unwrap(), Runtime::new().unwrap());
        let folder = format!("--dir={}/volumes", dir.path().display());
        let options = Options::parse_from(["array", "--listen=127.0.0.1:0", "--latency=0s", "--iops=1e6", &folder]);
        let array = runtime.block_on(async { options.start() }).unwrap();
        let load = Load::Boot { trace: Trace::Windows, sample: SAMPLE };
        let desktop =
            Assignment { desktop: 0, image: 0, host: 0, power_on: Duration::ZERO, load, group: Group::Ordinary };
        let plan = Plan { seed: 1, desktops: vec![desktop], outages: Vec::new() };
        let volumes = Volumes::of_array(array).unwrap();
        let setup = Setup::new(Scenario::Alone, Rival::Array, Scale::of(Scenario::Alone));
        volumes.create_images(&Setup { seed: plan.seed, ..setup }).unwrap();
        volumes.create_disks(&plan.desktops).unwrap();
        Disk { dir, plan, array, volumes, runtime }
    }

    fn boot(&self) -> Outcome {
        std::fs::write(self.dir.path().join("plan"), serde_json::to_vec(&self.plan).unwrap()).unwrap();
        let mut desktops = Command::new(LAB);
        desktops.current_dir(&self.dir).args(["desktops", "--plan=plan", "--ledgers=ledgers", "--out=outcome"]);
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
        desktops.args([format!("--host=0={}", self.array), format!("--start-at={}", now + 1.0)]);
        assert!(desktops.output().unwrap().status.success());
        serde_json::from_slice(&std::fs::read(self.dir.path().join("outcome")).unwrap()).unwrap()
    }

    fn ledgers(&self) -> impl AsRef<Path> {
        self.dir.path().join("ledgers")
    }

    fn flip_a_bit(&self, offset: u64) {
        self.runtime.block_on(async {
            let client = Control::connect(self.array).await.unwrap().open(&disk_name(0)).await.unwrap();
            let byte = client.read(offset, 1).await.unwrap()[0];
            client.write(offset, &[byte ^ 1]).await.unwrap();
        });
    }
}

#[test]
fn one_wrong_bit_in_a_read_voids_a_run() {
    let disk = Disk::new();
    let read = Trace::Windows.sample(SAMPLE).into_iter().find(|request| request.kind == Kind::Read).unwrap();
    disk.flip_a_bit(Image::new(disk.plan.seed, 0).place(read.offset) + 100);
    assert!(disk.boot().check().is_err());
}

#[test]
fn one_wrong_bit_or_a_lost_write_on_the_array_voids_a_run() {
    let disk = Disk::new();
    disk.boot().check().unwrap();
    let is_right = || disk.volumes.check(disk.ledgers().as_ref()).is_ok();
    let ledger = Ledger::load(&Ledger::path(disk.ledgers().as_ref(), 0)).unwrap();
    let written = ledger.written_blocks().next().unwrap();
    let unwritten = (0..).find(|block| ledger.written_blocks().all(|other| other != *block)).unwrap();
    for block in [written, unwritten] {
        assert!(is_right());
        disk.flip_a_bit(block * BLOCK_BYTES as u64 + 4000);
        assert!(!is_right());
        disk.flip_a_bit(block * BLOCK_BYTES as u64 + 4000);
    }
    let never_written = Disk::new();
    assert!(never_written.volumes.check(disk.ledgers().as_ref()).is_err());
}
