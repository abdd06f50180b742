//! What has been read stays readable while the array hangs (P45).

use crate::guests::{block, read_of};
use crate::rig::{Rig, volume_of};
use blockpool_block::DiskId;
use blockpool_disk::{Command, Reply, Request};
use blockpool_store::HomeOp;

const BLOCKS: u64 = 8;

fn caching_rig() -> Rig {
    let mut rig = Rig::of(3);
    rig.keeps_blocks = true;
    rig
}

fn adopt(rig: &mut Rig, blocks: u64) -> DiskId {
    let disk = rig.adopt(blocks);
    rig.array.apply_home(&volume_of(disk), HomeOp::Write(0, (1..=BLOCKS).map(block).collect()));
    disk
}

#[test]
fn cached_blocks_are_still_found_after_a_write_back() {
    let mut rig = caching_rig();
    let disk = rig.create_plain();
    let client = rig.attach(0, disk);
    rig.write(client, 0, BLOCKS);
    rig.run(60);
    assert_eq!(rig.at_home(disk, 0..BLOCKS), BLOCKS as usize);
    rig.hang(|_| true);
    assert!(rig.reads_within(1, client, BLOCKS));
}

#[test]
fn adopted_blocks_are_cached_before_and_after_they_get_fingerprints() {
    for seconds in [0, 60] {
        let mut rig = caching_rig();
        let disk = adopt(&mut rig, 4096);
        let client = rig.attach(0, disk);
        assert!(rig.reads_within(1, client, BLOCKS));
        rig.run(seconds);
        rig.hang(|_| true);
        assert!(rig.reads_within(1, client, BLOCKS), "after {seconds} s");
    }
}

#[test]
fn a_cached_adopted_block_is_not_served_once_it_has_been_written() {
    for writer in [0, 2] {
        let mut rig = caching_rig();
        let disk = adopt(&mut rig, 1 << 20);
        let client = rig.attach(0, disk);
        assert!(rig.reads_within(1, client, BLOCKS));
        let client = rig.attach(writer, disk);
        rig.ask(client, Request::WriteBlocks { offset: 0, blocks: vec![block(99)] });
        rig.command(writer, disk, Command::Drain).unwrap();
        let client = rig.attach(0, disk);
        assert!(matches!(rig.ask(client, read_of(0, 2)), Reply::Blocks(found) if found == [block(99), block(2)]));
    }
}
