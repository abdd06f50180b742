//! No bytes in a folder make the store panic, hang or allocate without bound, even if their checksums are valid.
//!
//! The preambles here are made from docs/store-format.md, and not with the store's own code.

use crate::allocator::peak_bytes;
use crate::disk::*;
use crate::golden::specimens;
use blockpool_block::{BLOCK_BYTES, Random};
use blockpool_store::testing::MemoryArray;
use blockpool_store::*;
use futures::executor::block_on;

/// The specimens are some 100 KiB, and one header may be claimed to have 128 MiB.
const MOST_BYTES: usize = 16 << 20;

fn mutate(bytes: &mut Vec<u8>, random: &mut Random) {
    for _ in 0..=random.below(3) {
        let at = random.below(bytes.len() as u64) as usize;
        let end = bytes.len().min(at + 1);
        let replacement = match random.below(8) {
            0 => vec![],
            1 => [&[0xff; 9][..], &[1]].concat(),
            2 => [&vec![0xff; random.below(9) as usize][..], &[random.below(16) as u8]].concat(),
            3 => bytes[at..bytes.len().min(at + random.below(60) as usize)].repeat(2),
            4 | 5 => vec![random.below(5) as u8],
            6 => bytes[at..end].iter().map(|byte| byte ^ 1 << random.below(8)).collect(),
            _ => vec![random.next_u64() as u8],
        };
        bytes.splice(at..end, replacement);
    }
}

/// A batch of a log file whose header is within one block.
struct Framed {
    file: String,
    start: usize,
    preamble: Vec<u8>,
    header: Vec<u8>,
}

fn batches(array: &MemoryArray) -> Vec<Framed> {
    let mut batches = Vec::new();
    for file in array.files(FOLDER).iter().filter(|name| name.ends_with(".log")) {
        let (bytes, mut start) = (array.file(FOLDER, file).unwrap(), 0);
        while let Some(preamble) = bytes.get(start..start + 80) {
            let length = u32::from_be_bytes(preamble[12..16].try_into().unwrap()) as usize;
            let header = bytes[start + 80..][..length].to_vec();
            batches.push(Framed { file: file.to_string(), start, preamble: preamble.to_vec(), header });
            start += usize::from(u16::from_be_bytes([preamble[68], preamble[69]])) * BLOCK_BYTES;
        }
    }
    batches
}

impl Framed {
    fn position(&self) -> Position {
        Position::from_bytes(self.preamble[48..].try_into().unwrap()).unwrap()
    }

    /// Makes the preamble fit the header.
    fn frame(&mut self) {
        self.preamble[12..16].copy_from_slice(&(self.header.len() as u32).to_be_bytes());
        self.preamble[16..48].copy_from_slice(blake3::hash(&self.header).as_bytes());
    }

    /// Gives the preamble valid checksums, and puts it in the place of the first one.
    fn seal(&mut self, array: &MemoryArray) {
        let digest = blake3::hash(&self.preamble[..70]);
        self.preamble[70..78].copy_from_slice(&digest.as_bytes()[..8]);
        let check = blake3::hash(&self.preamble[48..78]);
        self.preamble[78..].copy_from_slice(&check.as_bytes()[..2]);
        let framed = [&self.preamble[..], &self.header].concat();
        edit_file(array, &self.file, |bytes| bytes[self.start..][..framed.len()].copy_from_slice(&framed));
    }
}

/// Does all that can be done with a disk. Gives whether it opened.
fn exercise(array: &MemoryArray, position: Position) -> bool {
    let mut is_open = false;
    let work = async {
        _ = find_end(array, &cache(), DISK, position.epoch(), position, None).await;
        _ = find_rescue(array, DISK, position.epoch()).await;
        let view = View::open(array, &cache(), DISK, position).await?;
        is_open = true;
        for range in [0..64, u64::MAX - 8..u64::MAX] {
            let extents = view.locate(array, range.clone(), Purpose::GuestRead).await;
            assert!(extents.iter().flat_map(|extent| extent.range.clone()).eq(range));
            view.read(array, &extents, Purpose::GuestRead).await;
        }
        _ = (view.stored_bytes(), view.is_written_back(), view.description().blocks());
        // Reading all of a huge home volume takes long by rights.
        let is_small = |view: &View| view.description().blocks() < 1000;
        if is_small(&view) {
            Export::new(&view).next(array).await;
            _ = check(array, &view).await;
        }
        let next = epoch(position.epoch().number.saturating_add(1));
        let (mut writer, mut cut) =
            (Writer::new(view, next, Settings { slack_bytes: 0, ..Settings::tiny() }), Cut::new(9));
        cut.write(1, block(1));
        _ = writer.append(array, &cut).await;
        let mut view = writer.checkpoint(array).await?;
        for _ in 0..4 {
            if let Some(job) = writer.upkeep(view.position(), true) {
                view = writer.commit(array, &job.run(array).await?).await?;
            }
        }
        _ = delete_unneeded(array, next, &view).await;
        for snapshot in &view.description().snapshots {
            writer.change(array, &Change::Revert { name: snapshot.name.clone() }, 10).await?;
        }
        Ok::<(), Error>(())
    };
    let peak = peak_bytes(|| _ = block_on(work));
    assert!(peak < MOST_BYTES, "{peak} bytes");
    is_open
}

fn rounds() -> u64 {
    std::env::var("STORE_MUTATIONS").map_or(6000, |rounds| rounds.parse().unwrap())
}

#[test]
fn headers_and_preambles_with_valid_checksums() {
    let (specimens, mut opened) = (specimens(), 0);
    for seed in 0..rounds() {
        let (mut random, array) = (Random::new(seed), specimens[seed as usize % specimens.len()].array.fork());
        let mut batches = batches(&array);
        let mut batch = batches.swap_remove(random.below(batches.len() as u64) as usize);
        if random.below(8) == 0 {
            batch.preamble[8 + random.below(62) as usize] =
                [0, 1, 0xff, random.next_u64() as u8][random.below(4) as usize];
        } else {
            mutate(&mut batch.header, &mut random);
            batch.frame();
        }
        batch.seal(&array);
        opened += u64::from(exercise(&array, batch.position()));
    }
    assert!((rounds() / 10..rounds() * 9 / 10).contains(&opened), "{opened} have opened");
}

/// A planted bug lets every page pass its digest, as if its parents had been forged too.
#[cfg(debug_assertions)]
#[test]
fn pages_with_valid_checksums() {
    planted::plant(planted::Bug::PageUnchecked);
    let (specimens, mut opened) = (specimens(), 0);
    for seed in 0..rounds() {
        let (mut random, disk) = (Random::new(seed), &specimens[seed as usize % specimens.len()]);
        let (array, maps) = (disk.array.fork(), disk.files(".map"));
        edit_file(&array, &maps[random.below(maps.len() as u64) as usize], |bytes| {
            bytes.truncate(bytes.iter().rposition(|byte| *byte != 0).unwrap() + 1);
            mutate(bytes, &mut random);
            bytes.resize(BLOCK_BYTES, 0);
        });
        opened += u64::from(exercise(&array, batches(&array).last().unwrap().position()));
    }
    assert_eq!(opened, rounds());
}

#[test]
fn compressed_blocks() {
    let disk = &specimens()[1];
    let (view, segment) = (disk.find_end(&disk.array).unwrap().view, &disk.files(".log")[1]);
    let mut refusals = 0;
    for seed in 0..rounds() / 4 {
        let array = disk.array.fork();
        edit_file(&array, segment, |bytes| {
            let mut stored = bytes[BLOCK_BYTES..][..200].to_vec();
            mutate(&mut stored, &mut Random::new(seed));
            bytes[BLOCK_BYTES..][..stored.len()].copy_from_slice(&stored);
        });
        let (mut expected, (blocks, refused)) = (disk.blocks.clone(), export(&array, &view));
        expected.retain(|address, _| !refused.contains(address));
        assert_eq!(blocks, expected);
        refusals += refused.len();
    }
    assert!(refusals > 0);
}

#[test]
fn a_later_format_is_refused_by_name_and_not_taken_for_the_end() {
    let disk = &specimens()[2];
    let mut batch = batches(&disk.array).pop().unwrap();
    disk.array.set_file(FOLDER, disk.files(".header").last().unwrap(), None);
    batch.preamble[11] = 2;
    batch.seal(&disk.array);
    let refusal = Error::Version { file: batch.file.as_str().into(), version: 2 };
    assert_eq!(block_on(View::open(&disk.array, &cache(), DISK, batch.position())).unwrap_err(), refusal);
    assert_eq!(disk.find_end(&disk.array).unwrap_err(), refusal);
}
