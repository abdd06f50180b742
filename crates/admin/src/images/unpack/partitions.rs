//! How long a raw disk must be, by its own partition table.
//!
//! A raw file has no end that would show a cut, and nor has a compressed one that is cut between two of its streams.
//! Any number in the table may be a guest's, so it only ever refuses a file (R33).

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

/// A GPT has 128 partitions of 128 bytes, unless somebody has asked for more.
const MOST_GPT_BYTES: u64 = 1 << 20;
/// Their tables form a chain, which may be a circle.
const MOST_LOGICAL_PARTITIONS: usize = 256;
const PROTECTS_GPT: u8 = 0xee;

/// Of an MBR, or of a logical partition's table.
struct Entry {
    kind: u8,
    start: u64,
    sectors: u64,
}

impl Entry {
    fn is_extended(&self) -> bool {
        matches!(self.kind, 0x05 | 0x0f | 0x85)
    }
}

/// Where the last partition ends, or 0 without a table. Tools that shrink an image drop what lies beyond it.
pub fn end_of_partitions(disk: &File, length: u64) -> io::Result<u64> {
    let read = |offset: u64, bytes: u64| {
        let mut read = vec![0; bytes.min(length.saturating_sub(offset)) as usize];
        disk.read_exact_at(&mut read, offset.min(length)).map(|()| read)
    };
    let mbr = read(0, 512)?;
    let mut entries = entries_of(&mbr);
    if entries.iter().all(|entry| entry.kind != PROTECTS_GPT) {
        // mformat gives a whole device an entry for itself, which it rounds up to cylinders.
        let is_fat = [54, 82].iter().any(|&at| mbr.get(at..at + 3) == Some(b"FAT"));
        entries.retain(|entry| !is_fat || entry.start != 0);
        let extended = entries.iter().find(|entry| entry.is_extended()).map(|entry| entry.start);
        let (mut end, mut next) = (end_of_data(&entries), extended);
        for _ in 0..MOST_LOGICAL_PARTITIONS {
            let Some((first, table)) = extended.zip(next) else { break };
            let entries = entries_of(&read(table * 512, 512)?);
            end = end.max(table + end_of_data(&entries).max(1));
            next = entries.iter().find(|entry| entry.is_extended()).map(|entry| first + entry.start);
        }
        return Ok(end * 512);
    }
    for sector in [512, 4096] {
        let header = read(sector, 88)?;
        if header.len() == 88 && header.starts_with(b"EFI PART") {
            let (start, count, each) = (number(&header[72..80]), number(&header[80..84]), number(&header[84..]));
            let table = read(start.saturating_mul(sector), (count * each).min(MOST_GPT_BYTES))?;
            let used = table.chunks_exact(each.max(128) as usize).filter(|entry| entry[..16] != [0; 16]);
            return Ok(used
                .map(|entry| number(&entry[40..48]).saturating_add(1))
                .max()
                .unwrap_or(0)
                .saturating_mul(sector));
        }
    }
    Ok(0)
}

fn entries_of(sector: &[u8]) -> Vec<Entry> {
    let Some([entries @ .., 0x55, 0xaa]) = sector.get(446..512) else { return Vec::new() };
    let entries = entries.as_chunks::<16>().0;
    // A file system's boot sector has that signature too, with code in the table's place.
    if entries.iter().any(|entry| entry[0] & 0x7f != 0) {
        return Vec::new();
    }
    let used = entries.iter().filter(|entry| entry[4] != 0);
    used.map(|it| Entry { kind: it[4], start: number(&it[8..12]), sectors: number(&it[12..]) }).collect()
}

/// An extended partition may end in free space.
fn end_of_data(entries: &[Entry]) -> u64 {
    entries.iter().filter(|entry| !entry.is_extended()).map(|entry| entry.start + entry.sectors).max().unwrap_or(0)
}

fn number(little_endian: &[u8]) -> u64 {
    little_endian.iter().rfold(0, |number, byte| number << 8 | u64::from(*byte))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn end_of(parts: &[(u64, &[u8])]) -> u64 {
        let disk = tempfile::tempfile().unwrap();
        parts.iter().for_each(|(offset, bytes)| disk.write_all_at(bytes, *offset).unwrap());
        end_of_partitions(&disk, disk.metadata().unwrap().len()).unwrap()
    }

    const SIGNATURE: (u64, &[u8]) = (510, &[0x55, 0xaa]);

    #[test]
    fn a_boot_sector_and_a_short_file_have_no_partitions() {
        let partition: (u64, &[u8]) = (446, &[0x80, 0, 0, 0, 0x83, 0, 0, 0, 0, 8, 0, 0, 0, 8, 0, 0]);
        assert_eq!(end_of(&[partition, SIGNATURE]), 2 << 20);
        assert_eq!(end_of(&[partition, SIGNATURE, (462, b"Remove disks")]), 0);
        assert_eq!(end_of(&[partition]), 0);
    }

    fn entry(kind: u8, start: u32, sectors: u32) -> Vec<u8> {
        [[0; 4], [kind, 0, 0, 0], start.to_le_bytes(), sectors.to_le_bytes()].concat()
    }

    #[test]
    fn the_entry_that_mformat_makes_for_a_whole_device_is_no_partition() {
        let (whole, later) = (entry(0x06, 0, 100), entry(0x06, 20, 80));
        for name_at in [54, 82] {
            assert_eq!(end_of(&[(name_at, b"FAT"), (446, &whole), SIGNATURE]), 0);
            assert_eq!(end_of(&[(name_at, b"FAT"), (446, &later), SIGNATURE]), 100 * 512);
        }
        assert_eq!(end_of(&[(446, &whole), SIGNATURE]), 100 * 512, "a hybrid ISO");
    }

    #[test]
    fn an_extended_partition_ends_with_its_last_logical_one() {
        let (extended, logical, link) = (entry(0x05, 10, 1000), entry(0x83, 2, 8), entry(0x05, 10, 990));
        let signature = |sector: u64| (sector * 512 + 510, SIGNATURE.1);
        let first = [(446, &extended[..]), SIGNATURE, (10 * 512 + 446, &logical), signature(10)];
        let linked = [&first[..], &[(10 * 512 + 462, &link)]].concat();
        let both = [&linked[..], &[(20 * 512 + 446, &logical), signature(20)]].concat();
        let circle = [&both[..], &[(20 * 512 + 462, &link)]].concat();
        let ends = [&first[..2], &first, &linked, &both, &circle].map(|parts| end_of(parts) / 512);
        assert_eq!(ends, [11, 20, 21, 30, 30]);
    }

    #[test]
    fn a_gpt_is_read_with_either_sector_size_and_with_any_numbers() {
        for sector in [512, 4096] {
            let gpt = |place_and_shape: &[u8], last: u64| {
                let entry = [(2 * sector, &[1][..]), (2 * sector + 40, &last.to_le_bytes()), (2 * sector + 127, &[0])];
                let header = [(450, &[0xee][..]), SIGNATURE, (sector, b"EFI PART"), (sector + 72, place_and_shape)];
                end_of(&[&header[..], &entry].concat())
            };
            let usual = [2, 0, 0, 0, 0, 0, 0, 0, 128, 0, 0, 0, 128, 0, 0, 0];
            assert_eq!((gpt(&usual, 99), gpt(&usual, u64::MAX)), (100 * sector, u64::MAX));
            assert_eq!((gpt(&[0xff; 16], 99), gpt(&[0; 16], 99)), (0, 0));
        }
    }
}
