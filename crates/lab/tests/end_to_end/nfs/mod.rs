//! The file back end on Linux's own NFS server and client.
//!
//! Each test here boots `scripts/nfs-machine`, and runs this same test program inside it. There it plays the
//! `scenes`, which are ignored anywhere else. `BLOCKPOOL_SCENE=PART_OF_A_NAME|ANOTHER` picks some of them, and
//! `BLOCKPOOL_BIN=DIR` tries the programs of another build.

mod relay;
mod scenes;
mod site;

use crate::harness::{Run, repository, target_dir, tool};
use blockpool_lab::abilities::Ability;
use std::process::Command;

/// Only so that a machine that is stuck in its kernel can't hold CI up for ever.
const HUNG_AFTER: &str = "40m";

/// More boots end sooner where there are cores to spare, and only add work where there are not.
fn machines_per_version() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| (cores.get() / 4).clamp(1, 5))
}

fn chosen_scenes() -> Vec<String> {
    let part_of_name = std::env::var("BLOCKPOOL_SCENE").unwrap_or_default();
    let listing = Command::new(std::env::current_exe().unwrap()).args(["--list", "nfs::scenes::"]).succeeds();
    let names = listing.lines().filter_map(|line| line.strip_suffix(": test"));
    names.filter(|name| part_of_name.split('|').any(|part| name.contains(part))).map(str::to_owned).collect()
}

/// Boots one machine. Gives what it printed, as an error unless every one of the scenes has passed.
fn play(version: &str, scenes: &[&String]) -> Result<String, String> {
    let mut machine = tool("timeout");
    machine.arg(HUNG_AFTER).arg(repository().join("scripts/nfs-machine")).env("CARGO_TARGET_DIR", target_dir());
    machine.args(["--version", version, "--hosts", &site::HOSTS.to_string()]);
    machine.arg(std::env::current_exe().unwrap()).args(["--ignored", "--test-threads=1", "--color=never", "--exact"]);
    let output = machine.args(scenes).output().unwrap();
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    let played_all = said.contains(&format!("ok. {} passed", scenes.len()));
    if output.status.success() && played_all { Ok(said) } else { Err(format!("{said}\n{}", output.status)) }
}

fn play_the_scenes(version: &str) {
    if !Ability::Qemu.is_here_or_skip() {
        return;
    }
    let scenes = chosen_scenes();
    assert!(!scenes.is_empty(), "no scene has such a name");
    let machines = machines_per_version().min(scenes.len());
    let share_of = |machine: usize| scenes.iter().skip(machine).step_by(machines).collect::<Vec<_>>();
    let outcomes: Vec<_> = std::thread::scope(|scope| {
        let boot = |share: Vec<_>| scope.spawn(move || play(version, &share));
        let running: Vec<_> = (0..machines).map(share_of).map(boot).collect();
        running.into_iter().map(|machine| machine.join().unwrap()).collect()
    });
    for Ok(said) | Err(said) in &outcomes {
        println!("{said}");
    }
    assert!(outcomes.iter().all(Result::is_ok), "a scene failed on NFS {version}");
}

#[test]
fn every_scene_passes_on_nfs_4_2() {
    play_the_scenes("4.2");
}

#[test]
fn every_scene_passes_on_nfs_3() {
    play_the_scenes("3");
}
