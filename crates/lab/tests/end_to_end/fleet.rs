//! `blockpool-lab fleet`, by the steps of docs/lab.md, with addresses on loopback for machines.

use crate::harness::{Background, Cluster, Run, program, wait_until};
use blockpool_lab::array::Control;
use blockpool_lab::cluster::{Lab, Node};
use blockpool_lab::content::BLOCK_BYTES;
use blockpool_lab::desktops::disk_name;
use blockpool_lab::scenario::{Report, Start};
use blockpool_lab::stored;
use blockpool_nbd::Client;
use std::fs::File;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::SystemTime;
use tempfile::TempDir;

const DESKTOPS_PER_MACHINE: u32 = 3;

/// Three machines, each with a host and a member of etcd. The first has the array too.
struct Fleet {
    dir: TempDir,
    machines: [String; 3],
    _slot: File,
}

impl Fleet {
    fn up(options: &str) -> Fleet {
        let fleet = Fleet::up_unprepared(options);
        fleet.prepare("").succeeds();
        fleet
    }

    fn up_unprepared(options: &str) -> Fleet {
        // A fleet's ports are fixed, so each has addresses of its own.
        static FLEETS: AtomicU8 = AtomicU8::new(0);
        let (first, [.., high, low]) = (80 + 3 * FLEETS.fetch_add(1, Relaxed), std::process::id().to_be_bytes());
        let machines = [0, 1, 2].map(|machine| format!("127.{}.{high}.{low}", first + machine));
        let fleet = Fleet { dir: tempfile::tempdir().unwrap(), machines, _slot: Cluster::slot() };

        let (all, desktops) = (fleet.machines.join(","), 3 * DESKTOPS_PER_MACHINE);
        let places = format!("--array-on {} --etcd-on {all} --hosts-on {all} --first-port 11000", fleet.machines[0]);
        let scale = format!("--hosts 3 --memory 128MiB --desktops {desktops} --sample 64 --spread 2s");
        fleet.lab(&format!("fleet init plan storm-small {places} {scale} --array-iops 100000 {options}")).succeeds();
        succeed(&mut fleet.everywhere(|machine| format!("fleet up plan {machine} --machine {machine}")));
        fleet
    }

    fn prepare(&self, options: &str) -> Command {
        self.lab(&format!("fleet prepare {} {options}", self.machines[1]))
    }

    fn lab(&self, words: &str) -> Command {
        let mut lab = Command::new(program("blockpool-lab"));
        lab.current_dir(&self.dir).args(words.split_whitespace()).process_group(0);
        lab
    }

    fn everywhere(&self, words: impl Fn(&str) -> String) -> [Background; 3] {
        self.machines.each_ref().map(|machine| self.lab(&words(machine)).start())
    }

    fn play(&self) -> [Background; 3] {
        self.play_with("")
    }

    fn play_with(&self, options: &str) -> [Background; 3] {
        let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 10;
        self.everywhere(|machine| format!("fleet play {machine} --start-at {start} {options}"))
    }

    fn check(&self, machine: usize) -> Command {
        self.lab(&format!("fleet check {} --out {machine}.json", self.machines[machine]))
    }

    fn report(&self, results: &str) -> Report {
        let printed = self.lab(&format!("fleet report plan {results}")).succeeds();
        serde_json::from_str(printed.lines().last().unwrap()).unwrap()
    }

    fn table(&self) -> String {
        succeed(&mut self.everywhere(|machine| format!("fleet save {machine} --out {machine}.record")));
        self.lab(&format!("fleet table plan {}.record", self.machines.join(".record "))).succeeds()
    }

    fn open(&self, machine: usize) -> Lab {
        Lab::open(&self.dir.path().join(&self.machines[machine])).unwrap()
    }

    /// Puts the image's content back under all that a desktop wrote.
    fn lose_writes(&self, desktop: u32) {
        let (lab, name) = (self.open(0), disk_name(desktop));
        let (record, attached) = (lab.disk_record(&name).unwrap(), lab.attach(&name, 0, &["--force"]).unwrap());
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let array = Control::connect(lab.array().unwrap().address).await.unwrap();
            let image = array.open(&record.origin.unwrap().volume.name).await.unwrap();
            let disk = Client::connect(&attached.uri.parse().unwrap()).await.unwrap();
            for (blocks, _) in stored::written(&array, record.id).await.unwrap() {
                let offset = blocks.start * BLOCK_BYTES as u64;
                disk.write(offset, &image.read(offset, BLOCK_BYTES as u32).await.unwrap()).await.unwrap();
            }
        });
        lab.run(&["drain", &name]).unwrap();
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        self.everywhere(|machine| format!("down {machine}")).iter_mut().for_each(|down| drop(down.finish()));
    }
}

fn succeed(steps: &mut [Background]) {
    steps.iter_mut().for_each(|step| drop(step.succeeds()));
}

/// The first figure in the row of that name.
fn cell(table: &str, row: &str) -> Option<f64> {
    table.lines().find_map(|line| line.strip_prefix(&format!("| {row} | "))?.split(' ').next()?.parse().ok())
}

#[test]
fn a_storm_on_three_machines_is_checked_by_each_and_reported_as_one() {
    let fleet = Fleet::up("");
    succeed(&mut fleet.play());
    (0..3).for_each(|machine| drop(fleet.check(machine).succeeds()));

    let figures = |results| {
        let report = fleet.report(results);
        ["desktops/count", "desktops/errors", "fleet/disks_unchecked"].map(|path| report.figure(path).unwrap() as u32)
    };
    assert_eq!(figures("0.json 1.json 2.json"), [3 * DESKTOPS_PER_MACHINE, 0, 0]);
    assert_eq!(figures("0.json 1.json"), [2 * DESKTOPS_PER_MACHINE, 0, DESKTOPS_PER_MACHINE]);
    assert!(fleet.lab("fleet report plan 1.json 2.json").fails().contains("array's machine"));

    // The recorders have caught up once they have seen the last writes logged.
    wait_until("the table has every phase's end", || !fleet.table().contains("never"));
    let table = fleet.table();
    assert!(table.contains("Of 9 desktops 9 were ready"), "{table}");
    let reads = fleet.report("0.json 1.json 2.json").figure("desktops/reads");
    assert_eq!(cell(&table, "Reads"), reads, "{table}");
    for row in
        ["Read by desktops, GB", "Written by desktops, GB", "Round trip before the start, median, ms", "**Cores**"]
    {
        assert!(cell(&table, row) > Some(0.0), "{row}: {table}");
    }

    assert!(table.contains("| A boot's mean | All 9 | The slowest 9 |"), "{table}");
    assert!(cell(&table, "Reads from the array") > Some(0.0), "{table}");

    fleet.lose_writes(2);
    assert!(fleet.check(2).fails().contains("desktop-2"));
}

#[test]
fn after_an_earlier_storm_all_machines_restart_their_hosts_and_the_pool_is_empty() {
    let fleet = Fleet::up_unprepared("--start restart --vary");
    assert!(fleet.prepare("").fails().contains("--earlier"));
    fleet.prepare("--earlier").succeeds();
    succeed(&mut fleet.play_with("--earlier"));
    fleet.prepare("").succeeds();
    succeed(&mut fleet.play());
    (0..3).for_each(|machine| drop(fleet.check(machine).succeeds()));

    let report = fleet.report("0.json 1.json 2.json");
    assert_eq!((report.start, report.vary), (Some(Start::Restart), true));
    assert_eq!(report.figure("desktops/errors"), Some(0.0));
    assert!(report.figure("boot_set/image_bytes_per_byte") > Some(0.4));
}

#[test]
fn a_destroyed_machines_disks_are_checked_by_the_copy_of_their_ledgers() {
    // The slow array draws the boots out, so that the machine goes in the middle of them.
    let fleet = Fleet::up("--ledger-port 11100 --array-latency 30ms");
    let [first, second, doomed] = fleet.play();
    let lab = fleet.open(2);
    let written = || lab.metrics(Node::Host(2)).unwrap().sum("blockpool_written_blocks_total");
    wait_until("its desktops have written", || written() >= 100.0);
    doomed.kill_group();
    lab.down().unwrap();
    succeed(&mut [first, second]);

    assert!(fleet.check(2).fails().contains("has not ended"));
    (0..2).for_each(|machine| drop(fleet.check(machine).succeeds()));
    let report = fleet.report("0.json 1.json");
    assert_eq!(report.figure("fleet/desktops_without_result"), Some(DESKTOPS_PER_MACHINE.into()));
    assert_eq!(report.figure("fleet/disks_unchecked"), Some(0.0));
    let table = fleet.table();
    assert!(table.contains("| Until all desktops were ready | never |"), "{table}");
    assert!(table.contains(&format!("| {} |", fleet.machines[2])), "the stopped machine's record is lost: {table}");

    (0..DESKTOPS_PER_MACHINE).for_each(|seat| fleet.lose_writes(2 + 3 * seat));
    assert!(fleet.check(0).fails().contains("copy of its ledger"));
}
