//! The copy of a linked clone's block map that `blockpool drain` leaves in the file of its volume (R24).
//!
//! The volume has a hole where the guest has written zeros, just as where it has written nothing, and only the map tells
//! the two apart. Since the copy is in the same file, it goes back, is backed up and is deleted with the blocks it lists.
//!
//! The block of the label is followed by pairs of slots, and each pair by the label again, since that must end the file. A
//! slot has a 32-bit length, a BLAKE3 hash and a map. The slots are written one at a time, so either may have the newer map.
//! Only the last pair with a sound slot counts. A command begins a new pair if another may still write to the last one.

use crate::label::{self, LABEL_BYTES};
use blockpool_block::BLOCK_BYTES;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;

const BLOCK: u64 = BLOCK_BYTES as u64;
pub const SLOTS: u64 = 2;
const HEAD_BYTES: usize = size_of::<u32>() + blake3::OUT_LEN;
/// A roaring bitmap takes at most a bit for each block of a chunk, and a few bytes besides.
const CHUNK_BLOCKS: u64 = 1 << 16;
const MOST_CHUNK_BYTES: u64 = CHUNK_BLOCKS / 8 + 16;

/// What a file has of the copy.
#[derive(Default)]
pub struct MapCopy {
    /// How many the file has room for.
    pub pairs: u64,
    /// Those of the sound slots in the last pair that has any.
    pub maps: Vec<Vec<u8>>,
    /// That pair, or the first if there is none.
    pub pair: u64,
    /// Whether that pair ends the file.
    pub is_last: bool,
}

/// A slot that can't be read is an error only if the other of its pair is not sound.
pub fn read(file: &File, disk_bytes: u64) -> io::Result<MapCopy> {
    let pairs = count_pairs(file, disk_bytes)?;
    for pair in (0..pairs).rev() {
        let maps = read_pair(file, disk_bytes, pair)?;
        if !maps.is_empty() {
            return Ok(MapCopy { pairs, maps, pair, is_last: pair + 1 == pairs });
        }
    }
    Ok(MapCopy { pairs, ..MapCopy::default() })
}

pub fn slots_of(pair: u64) -> Range<u64> {
    pair * SLOTS..(pair + 1) * SLOTS
}

pub(crate) fn count_pairs(file: &File, disk_bytes: u64) -> io::Result<u64> {
    Ok(file.metadata()?.len().saturating_sub(start_of(disk_bytes, 0)).div_ceil(pair_bytes(disk_bytes)))
}

/// Writes the label that follows this pair. It changes no file without a label, such as one that a release has filled.
pub(crate) fn make_room(file: &File, disk_bytes: u64, pair: u64) -> io::Result<()> {
    let mut label = [0; LABEL_BYTES];
    file.read_exact_at(&mut label, disk_bytes.next_multiple_of(BLOCK))?;
    if !label::has_title(&label) {
        return Err(io::Error::other("it has no label"));
    }
    file.write_all_at(&label, start_of(disk_bytes, slots_of(pair).end) - BLOCK).and_then(|()| file.sync_data())
}

/// Needs no fence, since it changes no block of the disk.
pub(crate) fn write(file: &File, disk_bytes: u64, slot: u64, map: &[u8]) -> io::Result<()> {
    let content = [&(map.len() as u32).to_le_bytes()[..], blake3::hash(map).as_bytes(), map].concat();
    if content.len() as u64 > slot_bytes(disk_bytes) {
        return Err(io::Error::other("its block map is too large"));
    }
    make_room(file, disk_bytes, slot / SLOTS)?;
    file.write_all_at(&content, start_of(disk_bytes, slot)).and_then(|()| file.sync_data())
}

fn read_pair(file: &File, disk_bytes: u64, pair: u64) -> io::Result<Vec<Vec<u8>>> {
    let (mut maps, mut failure) = (Vec::new(), None);
    for slot in slots_of(pair) {
        match read_slot(file, disk_bytes, slot) {
            Ok(map) => maps.extend(map),
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => {}
            Err(error) => failure = Some(error),
        }
    }
    failure.filter(|_| maps.is_empty()).map_or(Ok(maps), Err)
}

fn read_slot(file: &File, disk_bytes: u64, slot: u64) -> io::Result<Option<Vec<u8>>> {
    let (start, mut head) = (start_of(disk_bytes, slot), [0; HEAD_BYTES]);
    file.read_exact_at(&mut head, start)?;
    let (length, hash) = head.split_first_chunk().expect("a head begins with a length");
    let length = u32::from_le_bytes(*length);
    if u64::from(length) > slot_bytes(disk_bytes) {
        return Ok(None);
    }
    let mut map = vec![0; length as usize];
    file.read_exact_at(&mut map, start + HEAD_BYTES as u64)?;
    Ok((blake3::hash(&map) == *hash).then_some(map))
}

fn slot_bytes(disk_bytes: u64) -> u64 {
    let chunks = disk_bytes.div_ceil(BLOCK * CHUNK_BLOCKS).min((1 << u32::BITS) / CHUNK_BLOCKS);
    (HEAD_BYTES as u64 + (chunks + 1) * MOST_CHUNK_BYTES).next_multiple_of(BLOCK)
}

/// With the block of the label that follows it.
fn pair_bytes(disk_bytes: u64) -> u64 {
    SLOTS * slot_bytes(disk_bytes) + BLOCK
}

fn start_of(disk_bytes: u64, slot: u64) -> u64 {
    let first = disk_bytes.next_multiple_of(BLOCK) + BLOCK;
    first + slot / SLOTS * pair_bytes(disk_bytes) + slot % SLOTS * slot_bytes(disk_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::manifests::Origin;
    use blockpool_block::{ImageId, Volume, VolumeId};

    const DISK_BYTES: u64 = BLOCK + 512;

    fn labelled_file() -> (File, Vec<u8>) {
        let origin = Origin { image: ImageId(1), volume: Volume::new("image", VolumeId(1), DISK_BYTES), linked: true };
        let (file, label) = (tempfile::tempfile().unwrap(), label::encode(origin, VolumeId(2)));
        file.write_all_at(&label, 2 * BLOCK).unwrap();
        (file, label)
    }

    #[test]
    fn a_late_write_to_an_earlier_pair_changes_nothing() {
        let (file, _) = labelled_file();
        let found = || read(&file, DISK_BYTES).map(|copy| (copy.pairs, copy.maps.concat(), copy.is_last)).unwrap();
        assert_eq!(found(), (0, Vec::new(), false));
        write(&file, DISK_BYTES, 0, b"first").unwrap();
        make_room(&file, DISK_BYTES, 2).unwrap();
        assert_eq!(found(), (3, b"first".to_vec(), false));
        write(&file, DISK_BYTES, slots_of(2).start, b"newest").unwrap();
        (0..slots_of(2).start).for_each(|slot| write(&file, DISK_BYTES, slot, b"older").unwrap());
        assert_eq!(found(), (3, b"newest".to_vec(), true));
        assert!(label::offset_in(file.metadata().unwrap().len()).is_some());
    }

    #[test]
    fn the_file_still_ends_in_its_label_and_a_damaged_slot_costs_nothing() {
        let (file, label) = labelled_file();
        assert!(read(&file, DISK_BYTES).unwrap().maps.is_empty());
        let write_both = |map: &[u8]| (0..SLOTS).for_each(|slot| write(&file, DISK_BYTES, slot, map).unwrap());
        write_both(b"a longer map");
        write_both(b"map");
        let mut end = [0; LABEL_BYTES];
        file.read_exact_at(&mut end, label::offset_in(file.metadata().unwrap().len()).unwrap()).unwrap();
        assert_eq!(end[..], label);
        for offset in [0, 3, HEAD_BYTES as u64] {
            write_both(b"map");
            file.write_all_at(&[0xff], start_of(DISK_BYTES, 0) + offset).unwrap();
            assert_eq!(read(&file, DISK_BYTES).unwrap().maps, [b"map"]);
        }
    }

    #[test]
    fn a_file_without_a_label_is_left_alone() {
        for bytes in [DISK_BYTES, 1 << 20] {
            let file = tempfile::tempfile().unwrap();
            file.set_len(bytes).unwrap();
            assert!(write(&file, DISK_BYTES, 0, b"map").is_err());
            assert_eq!(file.metadata().unwrap().len(), bytes);
        }
    }
}
