//! How long a raw disk must be, by its own partition table.
//!
//! A raw file has no end that would show a cut, and nor has a compressed one that is cut between two of its streams.
//! Any number in the table may be a guest's, so it only ever refuses a file (R33).

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

/// A GPT has 128 partitions of 128 bytes, unless somebody has asked for more.
const MOST_GPT_BYTES: u64 = 1 << 20;

/// Where the last partition ends, or 0 without a table. Tools that shrink an image drop what lies beyond it.
pub fn end_of_partitions(disk: &File, length: u64) -> io::Result<u64> {
    let read = |offset: u64, bytes: u64| {
        let mut read = vec![0; bytes.min(length.saturating_sub(offset)) as usize];
        disk.read_exact_at(&mut read, offset.min(length)).map(|()| read)
    };
    let mbr = read(0, 512)?;
    let Some([entries @ .., 0x55, 0xaa]) = mbr.get(446..512) else { return Ok(0) };
    let entries = entries.as_chunks::<16>().0;
    // A file system's boot sector has that signature too, with code in the table's place.
    if entries.iter().any(|entry| entry[0] & 0x7f != 0) {
        return Ok(0);
    }
    const PROTECTS_GPT: u8 = 0xee;
    if entries.iter().all(|entry| entry[4] != PROTECTS_GPT) {
        let ends = entries.iter().filter(|entry| entry[4] != 0).map(|it| number(&it[8..12]) + number(&it[12..]));
        return Ok(ends.max().unwrap_or(0) * 512);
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
