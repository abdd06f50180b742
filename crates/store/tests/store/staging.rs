//! Batches whose blocks are written before their turn (S3).

use crate::disk::*;
use blockpool_block::FolderOp;
use blockpool_store::*;
use futures::executor::block_on;

pub fn stage(disk: &Disk, io: &impl Io, cut: &Cut) -> Result<Staged> {
    let stager = disk.writer.stager();
    block_on(stager.stage(io, stager.reserve()?, cut, disk.settings.codec))
}

fn staged_cut(disk: &mut Disk, addresses: std::ops::Range<u64>) -> (Cut, Staged) {
    let cut = disk.cut_of(addresses);
    let staged = stage(disk, &disk.array, &cut).unwrap();
    (cut, staged)
}

/// Gives how many bytes it has written.
fn append(disk: &mut Disk, (cut, staged): (Cut, Staged)) -> usize {
    let bytes = std::cell::Cell::new(0);
    let io = crate::rules::watched(&disk.array, |op| {
        if let FolderOp::Write { payload, .. } = op {
            bytes.update(|bytes| bytes + payload.iter().map(|part| part.length()).sum::<usize>());
        }
        None
    });
    block_on(disk.writer.append_staged(&io, &cut, staged)).unwrap();
    bytes.get()
}

#[test]
fn a_folder_ends_before_what_is_only_staged() {
    let mut disk = Disk::new(layered(64), Settings::tiny());
    let (last, blocks) = (disk.write(0..8).position(), disk.blocks.clone());
    let _staged = [staged_cut(&mut disk, 4..30), staged_cut(&mut disk, 20..50)];
    let end = disk.find_end(&disk.array).unwrap();
    assert_eq!((end.view.position(), end.lost), (last, None));
    assert_eq!(export(&disk.array, &end.view), (blocks, Vec::new()));
}

/// Its header ends at any place in a block.
#[test]
fn a_staged_batch_of_any_length_takes_only_its_headers() {
    let mut disk = Disk::new(layered(256), Settings { checkpoint_entries: u32::MAX, ..Settings::default() });
    for blocks in (70..130).step_by(2) {
        let staged = staged_cut(&mut disk, 0..blocks);
        assert!(append(&mut disk, staged) <= 16 << 10);
        disk.assert_intact();
    }
}

#[test]
pub fn staged_batches_outlast_the_checkpoints_and_sweeps_before_them() {
    let mut disk = Disk::new(layered(256), Settings { checkpoint_entries: u32::MAX, ..Settings::tiny() });
    let first = disk.cut_of(0..40);
    let staged = [staged_cut(&mut disk, 20..60), staged_cut(&mut disk, 50..90)];
    disk.append(&first).unwrap();
    for staged in staged {
        disk.checkpoint();
        disk.upkeep().unwrap();
        assert!(append(&mut disk, staged) <= 8 << 10);
    }
    disk.assert_intact();
    assert_eq!(disk.find_end(&disk.array).unwrap().view.position(), disk.position());
}

#[test]
fn a_staged_batch_that_later_segments_have_passed_is_written_again() {
    let mut disk = Disk::new(layered(256), Settings::tiny());
    let earlier = Vec::from_iter((0..6).map(|_| disk.cut_of(0..20)));
    let staged = staged_cut(&mut disk, 10..50);
    let file = disk.files(".log").pop().unwrap();
    earlier.iter().for_each(|cut| _ = disk.append(cut).unwrap());
    assert!(append(&mut disk, staged) > 160 << 10 && !disk.files(".log").contains(&file));
    disk.assert_intact();
}
