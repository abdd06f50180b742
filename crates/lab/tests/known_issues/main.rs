//! The known issues, as tests that are expected to fail.
//!
//! Each is a script in this folder, whose first lines say what should hold. It exits with 1 while its bug is there, with
//! 0 once it is gone, and with 2 if it couldn't set its scene. A test here passes only if its script exits with 1 and
//! ends on the line that tells of that very bug. Once a bug is fixed, its script is marked so and must exit with 0.
//!
//! To run one by hand: `BLOCKPOOL_BIN=target/debug crates/lab/tests/known_issues/NAME`.

use Bug::{Fixed, Open};
use blockpool_lab::abilities::Ability::{self, Fuse, LoopDevices, Namespaces, Qemu, Root};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::RwLock;

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/known_issues");
const PAGE: &str = include_str!("../../../../README.md");
/// These judge how long something takes, so no other script runs beside them.
const TIMED: [&str; 4] = [
    "handover-waits-for-notices",
    "forwarded-read-starves",
    "long-zeroing-restarts-at-each-move",
    "release-reads-holes-between-blocks",
];

#[derive(PartialEq)]
enum Bug {
    /// With an extended regular expression for the script's last line.
    Open(&'static str),
    Fixed,
}

/// Each test's script, what it needs, and the state of its bug.
macro_rules! scripts {
    ($($(#[$attribute:meta])* $name:ident, $needs:expr, $bug:expr;)*) => {
        pub(crate) const SCRIPTS: &[(&str, Bug)] = &[$((stringify!($name), $bug)),*];
        $(#[test] $(#[$attribute])* fn $name() { play(&stringify!($name).replace('_', "-"), &$needs, $bug) })*
    };
}

mod clients;
mod fingerprints;
mod going_back;
mod in_use;
mod libvirt;
mod lone_bugs;
mod names;
mod operating;
mod proofs;
mod proxmox;
mod queues;
mod repairs;
mod site;
mod stale_connections;
mod stored;
mod succession;
mod troubles;
mod upkeep;
mod without_etcd;

fn play(script: &str, needs: &[Ability], bug: Bug) {
    if !needs.iter().all(|ability| ability.is_here_or_skip()) {
        return;
    }
    static MACHINE: RwLock<()> = RwLock::new(());
    let _turn = if TIMED.contains(&script) { (None, Some(MACHINE.write())) } else { (Some(MACHINE.read()), None) };
    // Not pipes, which a process that the script has left behind would keep open.
    let folder = tempfile::tempdir().unwrap();
    let [out, errors, last_words] = ["out", "errors", "last-words"].map(|name| folder.path().join(name));
    let status = Command::new("timeout")
        .args(["600", &format!("{FOLDER}/{script}")])
        .env("BLOCKPOOL_BIN", Path::new(env!("CARGO_BIN_EXE_blockpool-lab")).parent().unwrap())
        .env("LAST_WORDS", &last_words)
        .stdin(Stdio::null())
        .stdout(std::fs::File::create(&out).unwrap())
        .stderr(std::fs::File::create(&errors).unwrap())
        .status()
        .unwrap();
    let said = [&last_words, &errors, &out].map(|path| std::fs::read(path).unwrap_or_default()).concat();
    let said = String::from_utf8_lossy(&said);
    let Open(symptom) = bug else { return assert!(status.success(), "{script} fails ({status}):\n{said}") };
    assert!(
        !status.success(),
        "{script} passes now, so mark it as fixed and take it out of the README's known issues:\n{said}"
    );
    let mut grep = Command::new("sh");
    let has_symptom =
        grep.args(["-c", r#"tail -n 1 "$1" | grep -qE "$0""#, symptom]).arg(out).status().unwrap().success();
    assert!(status.code() == Some(1) && has_symptom, "{script} fails for another reason ({status}):\n{said}");
}

#[test]
fn a_script_harms_no_lab_that_runs_beside_it() {
    play("neighbours.sh", &[], Fixed);
}

#[test]
fn every_script_is_run_and_those_of_open_bugs_are_listed() {
    let topics = [
        clients::SCRIPTS,
        fingerprints::SCRIPTS,
        going_back::SCRIPTS,
        in_use::SCRIPTS,
        libvirt::SCRIPTS,
        lone_bugs::SCRIPTS,
        names::SCRIPTS,
        operating::SCRIPTS,
        proofs::SCRIPTS,
        proxmox::SCRIPTS,
        queues::SCRIPTS,
        repairs::SCRIPTS,
        site::SCRIPTS,
        stale_connections::SCRIPTS,
        stored::SCRIPTS,
        succession::SCRIPTS,
        troubles::SCRIPTS,
        upkeep::SCRIPTS,
        without_etcd::SCRIPTS,
    ];
    let names = std::fs::read_dir(FOLDER).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    for script in names.filter(|name| !name.contains('.')) {
        let row = topics.into_iter().flatten().find(|(name, _)| *name == script.replace('-', "_"));
        let (_, bug) = row.unwrap_or_else(|| panic!("no test runs {script}"));
        let is_listed = PAGE.contains(&format!("known_issues/{script})"));
        assert_eq!(is_listed, *bug != Fixed, "whether the README lists {script}");
    }
}
