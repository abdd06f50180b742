//! A folder that format 1 has written. It must open for ever, so never change it: add another beside it.

use crate::disk::*;
use blockpool_block::{Block, Fingerprint, Image, ImageId, Volume, VolumeId};
use blockpool_store::testing::MemoryArray;
use blockpool_store::*;
use futures::executor::block_on;
use std::path::PathBuf;

/// Its blocks compress well, so that the folders are small in the repository.
fn write(disk: &mut Disk, addresses: impl IntoIterator<Item = u64>, zeros: std::ops::Range<u64>) -> Cut {
    let round = disk.history.len() as u8;
    disk.cut(|cut, blocks, _| {
        for address in addresses {
            blocks.insert(address, Block::split(&[round, address as u8].repeat(2048)).remove(0));
            cut.write(address, blocks[&address].clone());
        }
        cut.zero(zeros.clone());
        blocks.extend(zeros.map(|address| (address, Block::ZERO)));
    })
}

/// Has every kind of file, header and entry that a layered disk can have.
fn layered_disk(codec: Codec) -> Disk {
    let image = Image {
        id: ImageId(3),
        volume: Volume::new("golden", VolumeId(4), 100_000),
        index: Some(Fingerprint([5; 32])),
    };
    let mut disk =
        Disk::new(Description { origin: Some(image), ..layered(40) }, Settings { codec, ..Settings::tiny() });
    let cut = write(&mut disk, (0..8).chain(20..22), 10..15);
    disk.append(&cut).unwrap();
    disk.change(Change::Snapshot { name: "first".into(), id: 7, unix_seconds: 1_800_000_000 }).unwrap();
    disk.take_over(disk.position());
    let cut = write(&mut disk, [2, 12], 21..22);
    let mark = disk.append(&cut).unwrap().position();
    disk.record();
    let log = write(&mut disk, [3, 39], 0..1);
    block_on(rescue(&disk.array, DISK, disk.epoch, 1, mark, &log, disk.settings)).unwrap();
    disk
}

fn plain_disk(codec: Codec) -> Disk {
    let mut description = plain(40);
    description.home.as_mut().unwrap().adopted = 38..40;
    let mut disk = Disk::new(description, Settings { codec, ..Settings::tiny() });
    let cut = write(&mut disk, 0..3, 10..15);
    disk.append(&cut).unwrap();
    let view = disk.checkpoint();
    let job = disk.writer.upkeep(view.position(), true).unwrap();
    block_on(disk.writer.commit(&disk.array, &block_on(job.run(&disk.array)).unwrap())).unwrap();
    disk.blocks.extend([(38, Block::ZERO), (39, Block::ZERO)]);
    disk
}

/// As 0.4.0 wrote it, with only addresses among its samples.
const WITHOUT_WITNESS: &str = "plain";

fn disks() -> [(&'static str, Codec, Disk); 4] {
    [
        ("layered", Codec::Raw, layered_disk(Codec::Raw)),
        ("layered-zstd", Codec::Zstd, layered_disk(Codec::Zstd)),
        (WITHOUT_WITNESS, Codec::Raw, plain_disk(Codec::Raw)),
        ("plain-witness", Codec::Raw, plain_disk(Codec::Raw)),
    ]
}

fn path(name: &str) -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("tests/format-1").join(name)
}

/// Puts the stored files in the place of the disk's own. A home volume stays.
fn stored(name: &str, disk: &Disk) -> MemoryArray {
    let array = disk.array.fork();
    array.files(FOLDER).iter().for_each(|file| array.set_file(FOLDER, file, None));
    for file in std::fs::read_dir(path(name)).unwrap().map(|entry| entry.unwrap().path()) {
        array.set_file(FOLDER, file.file_name().unwrap().to_str().unwrap(), Some(&std::fs::read(&file).unwrap()));
    }
    array
}

/// For the tests that mutate them.
pub fn specimens() -> Vec<Disk> {
    disks().map(|(_, _, disk)| disk).into()
}

#[test]
fn the_stored_folders_open_whole() {
    for (name, _, disk) in disks() {
        let array = stored(name, &disk);
        let first =
            array.file(FOLDER, &array.files(FOLDER).into_iter().find(|it| it.ends_with(".log")).unwrap()).unwrap();
        let base = Position::from_bytes(first[48..80].try_into().unwrap()).unwrap();
        let end = block_on(find_end(&array, &cache(), DISK, disk.epoch, base, None)).unwrap();
        assert_eq!((end.lost, export(&array, &end.view)), (None, (disk.blocks.clone(), Vec::new())), "{name}");
        assert!(block_on(check(&array, &end.view)).unwrap().is_clean());

        let (mut found, expected) = (end.view.description().clone(), disk.writer.view().description());
        for (snapshot, expected) in found.snapshots.iter_mut().zip(&expected.snapshots) {
            let view = block_on(View::open(&array, &cache(), DISK, snapshot.position)).unwrap();
            assert_eq!(export(&array, &view).0, disk.history[1]);
            snapshot.position = expected.position;
        }
        assert_eq!(found, *expected);
    }
}

/// Another version of zstd may write other bytes, and that is no change of the format.
#[test]
fn the_same_history_still_gives_the_same_bytes() {
    for (name, _, disk) in
        disks().into_iter().filter(|(name, codec, _)| *codec == Codec::Raw && *name != WITHOUT_WITNESS)
    {
        let array = stored(name, &disk);
        assert_eq!(array.files(FOLDER), disk.array.files(FOLDER));
        for file in array.files(FOLDER) {
            assert!(array.file(FOLDER, &file) == disk.array.file(FOLDER, &file), "{name}/{file} differs");
        }
    }
}

#[test]
#[ignore = "writes the folders that are missing, for a new format"]
fn write_the_folders() {
    for (name, _, disk) in disks().into_iter().filter(|(name, _, _)| !path(name).exists()) {
        std::fs::create_dir_all(path(name)).unwrap();
        for file in disk.array.files(FOLDER) {
            std::fs::write(path(name).join(&*file), disk.array.file(FOLDER, &file).unwrap()).unwrap();
        }
    }
}
