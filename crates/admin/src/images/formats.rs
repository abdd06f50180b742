//! Telling a raw disk from the file formats that hold one, and from what version 0.2.0 kept of a linked clone, by
//! its first and last blocks.
//!
//! A guest may have written a header, and a tool that followed it would open whatever it names. So no refusal here
//! advises such a tool (R33).

use crate::names::limits::SECTOR_BYTES;
use crate::{Operator, notice};
use anyhow::{Result, bail, ensure};
use blockpool_block::{BLOCK_BYTES, VolumeId};
use blockpool_cluster::etcd::Named;
use file_format::{FileFormat, Kind};
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, Instant};

const BLOCK: u64 = BLOCK_BYTES as u64;
/// The file of a linked clone has only the written blocks, and then a label of [`LABEL_BYTES`] that begins with this.
const LABEL_TITLE: &[u8] = b"This file is not a whole disk. It is the volume of a blockpool linked clone of\n";
const LABEL_BYTES: u64 = 1000;
/// Most files end in data, so the reads of a search for a label begin with one block, and double up to this.
const MOST_SEARCH_BYTES: u64 = 4 << 20;
const EXPLAIN_SEARCH_AFTER: Duration = Duration::from_secs(5);

/// What to accept as the content of an image or a disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Content {
    RawOnly,
    /// The operator knows that its clients will see these very bytes.
    AsItIs,
}

const QCOW_MAGIC: &[u8] = b"QFI\xfb";

/// Each with qemu-img's name for it, and the offset of its magic number. The library misses half of these.
const DISK_FORMATS: &[(&str, usize, &[u8])] = &[
    ("qcow", 0, b"QFI\xfb\0\0\0\x01"),
    ("qcow2", 0, QCOW_MAGIC),
    ("qed", 0, b"QED\0"),
    ("vmdk", 0, b"KDMV"),
    ("vmdk", 0, b"COWD"),
    ("vmdk", 0, b"# Disk DescriptorFile"),
    ("vmdk", 0, b"\xbe\xba\xfe\xca\0\0\0\0"),
    ("vhdx", 0, b"vhdxfile"),
    ("vpc", 0, b"conectix"),
    ("vdi", 64, b"\x7f\x10\xda\xbe"),
    ("parallels", 0, b"WithoutFreeSpace"),
    ("parallels", 0, b"WithouFreSpacExt"),
    ("bochs", 0, b"Bochs Virtual HD Image"),
    ("cloop", 0, b"#!/bin/sh\n#V2.0 Format\n"),
];

/// What other stores of VMs write, each with how to get a disk out of it. The library knows none of these.
const ARCHIVES: &[(&[u8], &str)] = &[
    (b"VMA\0\0\0\0\x01", "a Proxmox backup, whose disks `vma extract` gives"),
    (b"rbd image v", "an archive of Ceph's; `rbd export` without --export-format gives a raw disk"),
    (b"rbd diff v", "a list of changes from Ceph; `rbd export` gives a raw disk"),
    (b"\x3a\xff\x26\xed", "a sparse image of Android's, which `simg2img` unpacks"),
    (b"partclone-image", "an image of Partclone's, which `partclone.restore` unpacks"),
    (b"EVF\x09\x0d\x0a\xff\0", "an Expert Witness image, which `ewfexport` unpacks"),
    (b"btrfs-stream\0", "a stream for `btrfs receive`"),
    (b"\0\0\0\0\0\0\0\0\xac\xcb\xba\xf5\x02\0\0\0", "a stream for `zfs receive`"),
    (b"\x02\x21\x4c\x18", "compressed, and `lz4 -d` unpacks it"),
];

pub(crate) const VHD_FOOTER_BYTES: u64 = 512;
/// Begins the last sector of an Apple disk image: its magic number, its version, and that sector's length.
const DMG_FOOTER: &[u8] = b"koly\0\0\0\x04\0\0\x02\0";
/// How much of a file shows its format.
pub(crate) const HEAD_BYTES: u64 = BLOCK;
/// pzstd begins with a frame that decoders skip.
const ZSTD_SKIPPABLE_MAGIC: &[u8] = b"\x50\x2a\x4d\x18";

pub(crate) enum Format {
    /// One of [`DISK_FORMATS`].
    Container(&'static str),
    Compressed(Compression),
    /// One of [`ARCHIVES`].
    Archive(&'static str),
    /// What the library takes it for. A raw disk may begin like anything.
    Other(FileFormat),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Compression {
    Gzip,
    Xz,
    Zstd,
    Bzip2,
}

impl Format {
    pub fn of(head: &[u8]) -> Format {
        let has = |offset: usize, magic: &[u8]| head.get(offset..).is_some_and(|rest| rest.starts_with(magic));
        if let Some((format, ..)) = DISK_FORMATS.iter().find(|(_, offset, magic)| has(*offset, magic)) {
            return Format::Container(format);
        }
        if let Some((_, what)) = ARCHIVES.iter().find(|(magic, _)| has(0, magic)) {
            return Format::Archive(what);
        }
        // The usual settings, and after the dictionary's size the mark for an unknown length.
        if has(0, b"\x5d\0\0") && has(5, &[0xff; 8]) {
            return Format::Archive("compressed, and `unlzma` unpacks it");
        }
        match FileFormat::from_bytes(head) {
            FileFormat::ArbitraryBinaryData if has_tar_checksum(head) => Format::Other(FileFormat::TapeArchive),
            FileFormat::Gzip => Format::Compressed(Compression::Gzip),
            FileFormat::Xz => Format::Compressed(Compression::Xz),
            FileFormat::Zstandard => Format::Compressed(Compression::Zstd),
            FileFormat::Bzip2 => Format::Compressed(Compression::Bzip2),
            _ if has(0, ZSTD_SKIPPABLE_MAGIC) => Format::Compressed(Compression::Zstd),
            other => Format::Other(other),
        }
    }
}

/// An old tar file has no magic number. Its header has the sum of its bytes, in octal, with spaces for that field.
fn has_tar_checksum(head: &[u8]) -> bool {
    const FIELD: Range<usize> = 148..156;
    let Some(header) = head.first_chunk::<512>() else { return false };
    let sum = header.iter().enumerate().map(|(at, byte)| u32::from(if FIELD.contains(&at) { b' ' } else { *byte }));
    let stated = std::str::from_utf8(&header[FIELD]).ok().map(|digits| digits.trim_matches([' ', '\0']));
    stated.and_then(|digits| u32::from_str_radix(digits, 8).ok()) == Some(sum.sum())
}

/// A fixed VHD is a raw disk, and then a footer that gives just that size.
pub(crate) fn is_fixed_vhd(footer: &[u8], bytes_before: u64) -> bool {
    const FIXED: u32 = 2;
    let has = |offset: usize, field: &[u8]| footer.get(offset..).is_some_and(|rest| rest.starts_with(field));
    has(0, b"conectix") && has(48, &bytes_before.to_be_bytes()) && has(60, &FIXED.to_be_bytes())
}

/// Many magic numbers are so short that a disk may have one by chance. But other files are seldom whole sectors.
fn may_be_raw(format: FileFormat, size_bytes: u64) -> bool {
    matches!(format, FileFormat::ArbitraryBinaryData | FileFormat::Squashfs)
        || !matches!(format.kind(), Kind::Archive | Kind::Compressed) && size_bytes.is_multiple_of(SECTOR_BYTES)
}

impl Content {
    /// As it is added to a command line.
    pub(crate) fn option(self) -> &'static str {
        if self == Content::AsItIs { " --as-is" } else { "" }
    }

    fn check_header(self, file: &str, size_bytes: u64, head: &[u8]) -> Result<()> {
        let like = |format: &str| format!("begins like a {format} file, where a raw disk is needed");
        let problem = match Format::of(head) {
            _ if self == Content::AsItIs => return Ok(()),
            Format::Other(format) if may_be_raw(format, size_bytes) => return Ok(()),
            Format::Other(format) => {
                format!("is no disk, by its first bytes: its format is {format} (.{})", format.extension())
            }
            Format::Archive(what) => format!("is no disk, by its first bytes: it is {what}"),
            Format::Container(format) => like(format),
            Format::Compressed(compression) => like(&format!("{compression:?}").to_lowercase()),
        };
        bail!(
            "{file} {problem}; if a VM has used it as it is, or clients are to see these very bytes, add --as-is; else \
             get a raw disk from whoever made it"
        )
    }
}

impl Operator {
    /// `next_data` gives the first stretch of `file` from an offset on that is not a hole.
    ///
    /// In a copy that a tool has padded or grown, a label lies where a guest could have written one, to keep its disk from
    /// being adopted. No guest knows the identity of an image's volume, so the operator may override any other.
    pub(crate) async fn check_content<B: AsRef<[u8]>>(
        &self,
        content: Content,
        file: &str,
        size_bytes: u64,
        next_data: impl AsyncFn(u64) -> Result<Option<Range<u64>>>,
        read: impl AsyncFn(u64, usize) -> Result<B>,
    ) -> Result<()> {
        let names = self.etcd.names().await?.into_iter();
        let images = Vec::from_iter(
            names.filter_map(|it| if let Named::Image(image) = it.named { Some(image.volume) } else { None }),
        );
        let mut ends = vec![size_bytes, end_of_data(size_bytes, &next_data).await?];
        if content == Content::RawOnly {
            ends.push(end_of_content(file, ends[1], &next_data, &read).await?);
        }
        let content_end = ends.get(2).copied();
        let last_blocks = ends.into_iter().map(|end| end.saturating_sub(1) / BLOCK * BLOCK);
        let places =
            BTreeSet::from_iter(last_blocks.chain(images.iter().map(|it| it.size_bytes.next_multiple_of(BLOCK))));
        for place in places.into_iter().filter(|place| *place > 0 && place + LABEL_BYTES <= size_bytes) {
            let Some(origin) = origin_in(read(place, LABEL_BYTES as usize).await?.as_ref()) else { continue };
            let is_genuine = place + LABEL_BYTES == size_bytes || images.iter().any(|image| image.id == origin);
            let way_out = if is_genuine { "" } else { "; if you know that it is a whole disk, add --as-is" };
            ensure!(
                content == Content::AsItIs && !is_genuine,
                "{file} has the label of a linked clone of version 0.2.0, whose volume holds only what its guest has \
                 written; release the clone with that version, or run `blockpool upgrade` on its array{way_out}"
            );
        }
        if let Some(before) = size_bytes.checked_sub(VHD_FOOTER_BYTES).filter(|before| content_end > Some(*before)) {
            let start = before / BLOCK * BLOCK;
            let tail = read(start, (size_bytes - start) as usize).await?;
            let footer = tail.as_ref().get((before - start) as usize..).unwrap_or_default();
            let format = if footer.starts_with(DMG_FOOTER) { "an Apple disk image" } else { "a fixed VHD" };
            ensure!(
                !is_fixed_vhd(footer, before) && !footer.starts_with(DMG_FOOTER),
                "{file} ends like {format}, where a raw disk is needed; if a VM has used it as it is, or clients are \
                 to see these very bytes, add --as-is; else get a raw disk from whoever made it"
            );
        }
        content.check_header(file, size_bytes, read(0, size_bytes.min(HEAD_BYTES) as usize).await?.as_ref())
    }
}

/// The volume of the image that a label names. None if these bytes are no label.
fn origin_in(label: &[u8]) -> Option<VolumeId> {
    let label: serde_json::Value = serde_json::from_slice(label.strip_prefix(LABEL_TITLE)?).ok()?;
    label["volume"]["id"].as_u64().map(VolumeId)
}

/// Where the zeros begin that reach up to `end`. That takes as long as reading a blank LUN does.
async fn end_of_content<B: AsRef<[u8]>>(
    file: &str,
    mut end: u64,
    next_data: &impl AsyncFn(u64) -> Result<Option<Range<u64>>>,
    read: &impl AsyncFn(u64, usize) -> Result<B>,
) -> Result<u64> {
    let (mut unexplained_since, mut length) = (Some(Instant::now()), BLOCK);
    while end > 0 {
        let start = end.saturating_sub(length).next_multiple_of(BLOCK);
        if let Some(last) = read(start, (end - start) as usize).await?.as_ref().iter().rposition(|byte| *byte != 0) {
            return Ok(start + last as u64 + 1);
        }
        let is_in_hole = next_data(start).await?.is_none_or(|data| data.start > start);
        end = if is_in_hole { end_of_data(start, next_data).await? } else { start };
        length = MOST_SEARCH_BYTES.min(2 * length);
        if unexplained_since.take_if(|since| since.elapsed() >= EXPLAIN_SEARCH_AFTER).is_some() {
            notice(&format!(
                "reading through the zeros at the end of {file}, which could hide the label of a linked clone; --as-is \
                 skips that, if you know that it is a whole disk; if you interrupt an adoption to add it, release the \
                 name first"
            ));
        }
    }
    Ok(0)
}

/// Where the hole begins that reaches up to `end`.
async fn end_of_data(end: u64, next_data: &impl AsyncFn(u64) -> Result<Option<Range<u64>>>) -> Result<u64> {
    let (mut data_end, mut hole_start, mut offset) = (0, end, 0);
    while data_end < hole_start {
        match next_data(offset).await?.filter(|data| data.start < end) {
            Some(data) => data_end = data.end.max(offset + 1),
            None => hole_start = offset,
        }
        offset = data_end.midpoint(hole_start);
    }
    Ok(data_end.min(end))
}

/// The backing file that a qcow2 overlay names in its first block.
pub(crate) fn backing_file(head: &[u8]) -> Option<&str> {
    let (_version, fields) = head.strip_prefix(QCOW_MAGIC)?.split_first_chunk::<4>()?;
    let (offset, fields) = fields.split_first_chunk()?;
    let (length, _) = fields.split_first_chunk()?;
    let offset = usize::try_from(u64::from_be_bytes(*offset)).ok().filter(|offset| *offset > 0)?;
    std::str::from_utf8(head.get(offset..)?.get(..u32::from_be_bytes(*length) as usize)?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn header(offset: u64, length: u32) -> Vec<u8> {
        [QCOW_MAGIC, &[0, 0, 0, 3], &offset.to_be_bytes(), &length.to_be_bytes(), b"base"].concat()
    }

    #[test]
    fn a_guests_header_may_point_anywhere() {
        assert_eq!(backing_file(&header(20, 4)), Some("base"));
        for (offset, length) in [(0, 4), (20, 5), (20, u32::MAX), (u64::MAX, 4)] {
            assert_eq!(backing_file(&header(offset, length)), None);
        }
        assert_eq!(backing_file(QCOW_MAGIC), None);
    }

    /// In a file with one byte that is not zero, if any, and with holes outside `data`. Also gives how much was read.
    async fn search(bytes: u64, data: &[Range<u64>], filled: Option<u64>) -> (Option<u64>, u64) {
        let read_bytes = std::cell::Cell::new(0);
        let next_data =
            async |offset| Ok(data.iter().find(|it| it.end > offset).map(|it| it.start.max(offset)..it.end));
        let read = async |offset: u64, length: usize| {
            assert!(offset.is_multiple_of(BLOCK) && length > 0 && offset + length as u64 <= bytes);
            read_bytes.set(read_bytes.get() + length as u64);
            let mut content = vec![0; length];
            filled.and_then(|at| content.get_mut(at.checked_sub(offset)? as usize)).into_iter().for_each(|it| *it = 1);
            Ok(content)
        };
        let end = end_of_data(bytes, &next_data).await.unwrap();
        let last = end_of_content("file", end, &next_data, &read).await.unwrap().checked_sub(1);
        (last.map(|last| last / BLOCK * BLOCK), read_bytes.get())
    }

    #[tokio::test]
    async fn a_search_finds_the_last_filled_block_wherever_it_is() {
        for bytes in [1, 512, BLOCK, BLOCK + 1, 70 * BLOCK, 70 * BLOCK + 512] {
            let whole = std::slice::from_ref(&(0..bytes)).to_vec();
            assert_eq!(search(bytes, &whole, None).await, (None, bytes));
            for at in (0..bytes).step_by(509).chain([bytes - 1]) {
                assert_eq!(search(bytes, &whole, Some(at)).await.0, Some(at / BLOCK * BLOCK));
            }
        }
    }

    #[tokio::test]
    async fn a_search_skips_the_holes_among_zeros() {
        let data = [0..3 * BLOCK + 512, 1 << 30..(1 << 30) + 512, 1 << 40..(1 << 40) + (9 << 20)];
        let (found, read_bytes) = search(1 << 50, &data, Some(3 * BLOCK)).await;
        assert_eq!(found, Some(3 * BLOCK));
        assert!(read_bytes < 24 << 20, "{read_bytes}");
        assert_eq!(search(1 << 50, &[], None).await, (None, 0));
    }
}
