//! What is in a disk's folder, under checksums that fit. The bytes are made from docs/store-format.md.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use blockpool_block::{BLOCK_BYTES, Block, DiskId, Folder, HeadName};
use blockpool_disk::Head;
use blockpool_store::testing::MemoryArray;
use blockpool_store::{Cut, Epoch, Error, Export, PageCache, Position, Purpose, Settings, View, Writer};
use futures::executor::block_on;

const DISK: DiskId = DiskId(1);
/// The names of the files of epoch 1 with the nonce 0 begin so.
const FILES: &str = "00000001-0000000000000000-0000000";
const PREAMBLE_BYTES: usize = 80;
/// A header, one stored block, and the header again.
const BATCH_BLOCKS: usize = 3;
pub(crate) const STORED_BLOCK: [u8; BLOCK_BYTES] = [7; BLOCK_BYTES];
/// The same as a zstd frame.
pub(crate) const STORED_FRAME: [u8; 11] = [0x28, 0xb5, 0x2f, 0xfd, 0x60, 0, 0x0f, 3, 0x80, 0, 7];
/// Where the fields of a head have its base.
const BASE_AT: usize = 49;

/// The input is tried as a head's name, and as its fields with true checksums for it and for its position.
pub fn head(input: &[u8]) {
    let mut fields = input.to_vec();
    if let Some(base) = fields.get_mut(BASE_AT..BASE_AT + Position::BYTES) {
        let position = checked_position(base);
        base.copy_from_slice(&position.to_bytes());
    }
    for name in [String::from_utf8_lossy(input).into(), head_name(1, &fields), head_name(2, input)] {
        if let Ok(head) = Head::try_from(HeadName::clone(&name)) {
            assert_eq!(head.name(), name);
            assert_eq!(head.holders().count(), head.peers().len() + usize::from(head.owner().is_some()));
        }
    }
}

fn head_name(format: u8, fields: &[u8]) -> HeadName {
    let check = blake3::hash(&[&7u32.to_be_bytes(), fields].concat());
    format!("h{format}-0000000007-{}", URL_SAFE_NO_PAD.encode([fields, &check.as_bytes()[..4]].concat())).into()
}

/// The input is the body of the header that follows a checkpoint. It is also tried as the rest of that segment, and as a
/// compressed block.
pub fn segment(input: &[u8]) {
    _ = after_checkpoint(input);
    _ = as_frame(input);
}

fn as_frame(frame: &[u8]) -> Result<u64, Error> {
    let length = postcard::to_stdvec(&(frame.len() as u16)).expect("writing to memory can't fail");
    let fingerprint = Block::new(&STORED_BLOCK).fingerprint().0;
    let leaf = [&[0, 1, 1, 0, 2, 0, 0, 63, 0, 4][..], &fingerprint, &[1], &length, &[0, 0, 0, 0x80, 0x60]].concat();
    let mut log = Vec::new();
    let position = append(&mut log, &[&[0, 0], &checkpoint(&leaf)[..]].concat());
    exercise(&[&log, frame].concat(), &leaf[1..], position)
}

fn after_checkpoint(body: &[u8]) -> Result<u64, Error> {
    let (mut log, leaf) = (Vec::new(), &sample_map_pages()[0]);
    let first = append(&mut log, &[&[0, 0], &checkpoint(leaf)[..]].concat());
    let trail = postcard::to_stdvec(&[first][..]).expect("writing to memory can't fail");
    let second = append(&mut log, &[&[1], &trail[..], body].concat());
    exercise(&[&log, body].concat(), &leaf[1..], second)
}

/// The input is a layer's height, and its root page.
pub fn map_page(input: &[u8]) {
    _ = (!input.is_empty()).then(|| with_root(input));
}

fn with_root(input: &[u8]) -> Result<u64, Error> {
    let mut log = Vec::new();
    let position = append(&mut log, &[&[0, 0], &checkpoint(input)[..]].concat());
    // A branch's child may be the leaf that follows it.
    let mut pages = input[1..].to_vec();
    pages.resize(pages.len().next_multiple_of(BLOCK_BYTES), 0);
    exercise(&log, &[&pages, &sample_map_pages()[0][1..]].concat(), position)
}

/// A page that covers the first 64 blocks.
pub(crate) fn child(offset: u64, page: &[u8]) -> Vec<u8> {
    let fields = (&[(0u64, 64u64)][..], offset, page.len() as u16, blake3::hash(page).as_bytes().to_owned());
    postcard::to_stdvec(&fields).expect("writing to memory can't fail")
}

pub(crate) fn layer(height_and_root: &[u8]) -> Vec<u8> {
    [&[1, 0, 1, 2, 5, 0, height_and_root[0]][..], &child(0, &height_and_root[1..])].concat()
}

/// Of a plain disk of 64 blocks, with one layer and one segment.
pub(crate) fn checkpoint(height_and_root: &[u8]) -> Vec<u8> {
    let size = [0x80, 0x80, 0x10];
    let description = [&size[..], &[0, 1, 1, b'v', 1], &size, &[0, 0, 0]].concat();
    [&[1], &description[..], &[1], &layer(height_and_root), &[1, 1, 0, 0, 0, 0x80, 0x60, 0], &[0; 6]].concat()
}

fn checked_position(bytes: &[u8]) -> Position {
    let bytes = [&bytes[..30], &blake3::hash(&bytes[..30]).as_bytes()[..2]].concat();
    Position::from_bytes(&bytes.try_into().expect("30 and 2")).expect("every position with its check is one")
}

fn append(log: &mut Vec<u8>, header: &[u8]) -> Position {
    let header = &header[..header.len().min(BLOCK_BYTES - PREAMBLE_BYTES)];
    let place = [1, 0, 0, 0, (log.len() / BLOCK_BYTES) as u32].map(u32::to_be_bytes);
    let (length, blocks) = ((header.len() as u32).to_be_bytes(), (BATCH_BLOCKS as u16).to_be_bytes());
    let start = [b"bp-batch\0\0\0\x01", &length[..], blake3::hash(header).as_bytes()].concat();
    let digest = blake3::hash(&[&start, place.as_flattened(), &blocks].concat());
    let position = checked_position(&[place.as_flattened(), &blocks, digest.as_bytes()].concat());
    let (preamble, zeros) =
        ([&start[..], &position.to_bytes()].concat(), vec![0; BLOCK_BYTES - PREAMBLE_BYTES - header.len()]);
    log.extend([&preamble, header, &zeros, &STORED_BLOCK, &zeros, header, &preamble].concat());
    position
}

/// Does what a host and the commands do with a disk. Gives the number of its blocks that are sound.
fn exercise(log: &[u8], pages: &[u8], position: Position) -> Result<u64, Error> {
    let (array, cache) = (&MemoryArray::new(), &PageCache::new(1 << 20));
    for (ending, bytes) in [("0.log", log), ("1.map", pages), ("1.map2", pages)] {
        array.set_file(Folder::Disk(DISK), &format!("{FILES}{ending}"), Some(bytes));
    }
    block_on(async {
        _ = blockpool_store::find_end(array, cache, DISK, position.epoch(), position, None).await;
        let view = View::open(array, cache, DISK, position).await?;
        let extents = view.locate(array, 0..64, Purpose::GuestRead).await;
        assert!(extents.iter().flat_map(|extent| extent.range.clone()).eq(0..64));
        let sound = view.read(array, &extents, Purpose::GuestRead).await.iter().filter(|(_, it)| it.is_ok()).count();
        // Reading all of a huge home volume takes long by rights.
        if view.description().blocks() < 1000 {
            Export::new(&view).next(array).await;
            _ = blockpool_store::check(array, &view).await;
        }
        let (epoch, mut cut) = (Epoch { number: 2, nonce: 0 }, Cut::new(9));
        let mut writer = Writer::new(view, epoch, Settings { slack_bytes: 0, ..Settings::tiny() });
        cut.write(1, Block::new(&STORED_BLOCK));
        _ = writer.append(array, &cut).await;
        writer.checkpoint(array).await?;
        if let Some(job) = writer.upkeep(writer.view().position(), true) {
            writer.commit(array, &job.run(array).await?).await?;
        }
        blockpool_store::delete_unneeded(array, epoch, writer.view()).await.map(|_| sound as u64)
    })
}

/// A leaf with zeros, zeros at home and a stored block, and a branch above it. Each comes after its height.
pub fn sample_map_pages() -> Vec<Vec<u8>> {
    let stored = [&[0, 4][..], &blockpool_block::Fingerprint::of(&STORED_BLOCK).0, &[0, 0, 0, 0, 0x80, 0x20]].concat();
    let leaf = [&[1, 1, 0, 3, 0, 0, 30, 0, 1, 33][..], &stored].concat();
    vec![[&[0], &leaf[..]].concat(), [&[1, 1], &child(4096, &leaf)[..]].concat()]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::samples;

    #[test]
    fn the_sample_frame_is_a_sound_block() {
        assert_eq!(as_frame(&STORED_FRAME), Ok(1));
    }

    /// Otherwise the format has changed, and these targets have not.
    #[test]
    fn the_samples_are_well_formed() {
        for mut fields in samples::head() {
            let base = checked_position(&fields[BASE_AT..]).to_bytes();
            fields[BASE_AT..][..base.len()].copy_from_slice(&base);
            Head::try_from(head_name(1, &fields)).unwrap();
        }
        samples::map_page().iter().for_each(|sample| assert_eq!(with_root(sample), Ok(1)));
        assert_eq!(
            Vec::from_iter(samples::segment()[..3].iter().map(|it| after_checkpoint(it))),
            [Ok(2), Ok(1), Ok(1)]
        );
    }
}
