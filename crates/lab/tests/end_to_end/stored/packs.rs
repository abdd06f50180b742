//! A disk's pack, on files. What it saves is counted in `crates/disk/tests`.

use super::*;
use crate::harness::{MIB, assert_same, random_bytes};
use blockpool_lab::cluster::Node;

#[test]
fn a_boot_leaves_a_pack_whose_damage_harms_nothing() {
    let (cluster, content) = (on_files(), random_bytes(1, 8 * MIB));
    cluster.ok("disk create vm --size 8MiB --layered");
    write_and_drain(&cluster, "vm", &content);
    let offsets = || (0..content.len()).step_by(20 * BLOCK);
    let cold_boot = || {
        cluster.wait_for_state("vm", "clean");
        (0..3).for_each(|host| cluster.kill(Node::Host(host)).unwrap());
        (0..3).for_each(|host| cluster.restart(Node::Host(host)).unwrap());
        let mut guest = cluster.start_guest(1, "vm");
        offsets().for_each(|offset| assert_same("a read", &guest.read(offset, BLOCK), &content[offset..][..BLOCK]));
        cluster.stop_guest(guest, "vm");
        cluster.wait_for_state("vm", "clean");
    };
    cold_boot();
    let [pack] = &cluster.files_of("vm", ".pack")[..] else { panic!("the disk has no pack, or several") };
    let mut bytes = fs::read(pack).unwrap();
    let boot: Vec<u8> = offsets().flat_map(|offset| &content[offset..][..BLOCK]).copied().collect();
    assert!(bytes.ends_with(&boot), "the pack doesn't hold the boot's blocks in their order");

    bytes.iter_mut().rev().take(boot.len()).step_by(2 * BLOCK).for_each(|byte| *byte ^= 1);
    fs::write(pack, bytes).unwrap();
    cold_boot();
    cluster.ok("disk check vm");
    let folder = cluster.folder("vm");
    cluster.ok("disk delete vm");
    assert!(!folder.exists());
}
