//! The file back end on Linux's own NFS server and client.
//!
//! Each test here boots `scripts/nfs-machine` once, and runs this same test program inside it. There it plays the
//! `scenes`, which are ignored anywhere else. `BLOCKPOOL_SCENE=PART_OF_A_NAME` picks some of them, and
//! `BLOCKPOOL_BIN=DIR` tries the programs of another build.

mod relay;
mod scenes;
mod site;

use crate::harness::{Cluster, repository, target_dir, tool};
use blockpool_lab::abilities::Ability;

/// Only so that a machine that is stuck in its kernel can't hold CI up for ever.
const HUNG_AFTER: &str = "40m";

fn play_the_scenes(version: &str) {
    if !Ability::Qemu.is_here_or_skip() {
        return;
    }
    let _slot = Cluster::slot();
    let chosen = std::env::var("BLOCKPOOL_SCENE").unwrap_or_else(|_| "nfs::scenes::".to_owned());
    let mut machine = tool("timeout");
    machine.arg(HUNG_AFTER).arg(repository().join("scripts/nfs-machine")).env("CARGO_TARGET_DIR", target_dir());
    machine.args(["--version", version, "--hosts", &site::HOSTS.to_string()]);
    machine.arg(std::env::current_exe().unwrap()).args(["--ignored", "--test-threads=1", "--color=never", &chosen]);

    let output = machine.output().unwrap();
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    println!("{said}");
    assert!(output.status.success(), "on NFS {version}, the machine ended with {}", output.status);
    assert!(said.contains("test nfs::scenes::"), "no scene was played");
}

#[test]
fn every_scene_passes_on_nfs_4_2() {
    play_the_scenes("4.2");
}

#[test]
fn every_scene_passes_on_nfs_3() {
    play_the_scenes("3");
}
