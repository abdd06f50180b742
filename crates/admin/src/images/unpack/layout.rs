//! What qemu-img can't be asked about a file that holds a disk, and is read from the file itself.
//!
//! Any number in it may be a guest's or an attacker's.

use anyhow::{Context, Result};
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;

const SECTOR: u64 = 512;
const MIB: u64 = 1 << 20;

pub struct Layout<'a> {
    /// qemu-img's name for it.
    format: &'a str,
    file: &'a File,
    length: u64,
}

struct Vhdx {
    /// Each entry of the block table that has a place, with its row.
    entries: Vec<(u64, u64)>,
    block_bytes: u64,
    sector_bytes: u64,
}

impl<'a> Layout<'a> {
    pub fn of(format: &'a str, file: &'a File) -> io::Result<Layout<'a>> {
        Ok(Layout { format, file, length: file.metadata()?.len() })
    }

    /// qemu-img would open a qcow2's data file and a VMDK's extents before it answered. It takes a differencing VHD for
    /// a whole disk, and also a VMDK whose parent has no file name.
    pub fn opens_alone(&self) -> Result<bool> {
        const QCOW2_DATA_FILE: u64 = 1 << 2;
        const VHD_DYNAMIC: u64 = 3;
        Ok(match self.format {
            "qcow2" => {
                let (version, features) = (self.big(4, 4)?, self.big(72, 8)?);
                version == 2 || features & QCOW2_DATA_FILE == 0
            }
            "vmdk" => {
                // Without a capacity, the file is only a list of extents.
                let capacity = self.little(12, 8)?;
                self.bytes(0, 4)? == b"KDMV" && capacity != 0 && !self.vmdk_has_parent()?
            }
            "vpc" => self.big(60, 4)? == VHD_DYNAMIC,
            _ => true,
        })
    }

    fn vmdk_has_parent(&self) -> Result<bool> {
        let descriptor = self.bytes(self.sectors(28)?, self.sectors(36)?.min(MIB))?;
        let descriptor = String::from_utf8_lossy(descriptor.split(|byte| *byte == 0).next().unwrap_or_default());
        Ok(descriptor.lines().filter_map(|line| line.split_once('=')).any(|(key, value)| {
            let value = value.trim().trim_matches('"');
            match key.trim() {
                "parentCID" => !value.eq_ignore_ascii_case("ffffffff"),
                "ddb.uuid.parent" => value.contains(|digit: char| digit.is_ascii_hexdigit() && digit != '0'),
                _ => false,
            }
        }))
    }

    /// A VHD gives its size in bytes, and as a geometry that is rounded down. Only Virtual PC's and old QEMU's guests saw
    /// the latter, but qemu-img before version 10 believes it of most creators.
    pub fn is_vhd_sized_in_bytes(&self) -> Result<bool> {
        Ok(self.format == "vpc" && !matches!(&self.bytes(28, 4)?[..], b"vpc " | b"qemu"))
    }

    /// qemu-img reads what is missing as zeros, even of a table, and compressed clusters have no checksum. Their lengths
    /// are rounded up, so one that reaches beyond the end may be whole. Call this only once qemu-img has checked the tables.
    pub fn ends_inside_qcow2_cluster(&self) -> Result<bool> {
        const OFFSET_MASK: u64 = 0x00ff_ffff_ffff_fe00;
        const COMPRESSED: u64 = 1 << 62;
        const ZSTD: u64 = 1 << 3;
        const EXTENDED_ENTRIES: u64 = 1 << 4;
        if self.format != "qcow2" {
            return Ok(false);
        }
        let features = if self.big(4, 4)? == 2 { 0 } else { self.big(72, 8)? };
        let cluster_bits = self.big(20, 4)?.clamp(9, 21);
        let (cluster_bytes, offset_bits) = (1 << cluster_bits, 70 - cluster_bits);
        let entries = |table: Vec<u8>| Vec::from_iter(table.as_chunks().0.iter().copied().map(u64::from_be_bytes));
        let (first_table, its_bytes) = (self.big(40, 8)?, 8 * self.big(36, 4)?);
        if first_table.saturating_add(its_bytes) > self.length {
            return Ok(true);
        }
        let tables = entries(self.bytes(first_table, its_bytes)?);
        for table in tables.iter().map(|entry| entry & OFFSET_MASK).filter(|offset| *offset != 0) {
            if table + cluster_bytes > self.length {
                return Ok(true);
            }
            let step = if features & EXTENDED_ENTRIES == 0 { 1 } else { 2 };
            for entry in entries(self.bytes(table, cluster_bytes)?).into_iter().step_by(step) {
                let (offset, sectors) = (entry % (1 << offset_bits), ((entry % COMPRESSED) >> offset_bits) + 1);
                if entry & COMPRESSED == 0 || (offset / SECTOR + sectors) * SECTOR <= self.length {
                    continue;
                }
                let (packed, mut cluster) = (self.bytes(offset, sectors * SECTOR)?, vec![0; cluster_bytes as usize]);
                let unpacked = match features & ZSTD {
                    0 => flate2::read::DeflateDecoder::new(&packed[..]).read_exact(&mut cluster),
                    _ => zstd::Decoder::new(&packed[..])?.read_exact(&mut cluster),
                };
                if unpacked.is_err() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// qemu-img's own check misses a cut in the last blocks of some disks.
    pub fn ends_inside_vhdx_block(&self, disk_bytes: u64) -> Result<bool> {
        const STATE_MASK: u64 = 7;
        const PRESENT: u64 = 6;
        const SECTORS_PER_BITMAP: u64 = 1 << 23;
        if self.format != "vhdx" {
            return Ok(false);
        }
        let Vhdx { entries, block_bytes, sector_bytes } = self.vhdx()?;
        // After so many blocks' rows comes their bitmap's.
        let run = SECTORS_PER_BITMAP * sector_bytes / block_bytes.max(1);
        let mut blocks = entries.iter().filter(|(row, entry)| row % (run + 1) != run && entry & STATE_MASK == PRESENT);
        Ok(blocks.any(|(row, entry)| {
            let rest_of_disk = disk_bytes.saturating_sub((row - row / (run + 1)) * block_bytes);
            (entry / MIB * MIB).saturating_add(block_bytes.min(rest_of_disk)) > self.length
        }))
    }

    /// qemu-img gives no places in a VHDX. GUIDs are told by their first part.
    fn vhdx(&self) -> Result<Vhdx> {
        const SECTOR_SIZE: u64 = 0x8141_bf1d;
        const REGIONS: u64 = 192 << 10;
        const BLOCK_TABLE: u64 = 0x2dc2_7766;
        const METADATA: u64 = 0x8b7c_a206;
        const PARAMETERS: u64 = 0xcaa1_6737;
        let rows = |first: u64, count: u64| (0..count).map(move |row| first + 32 * row);
        let (mut entries, mut block_bytes, mut sector_bytes) = (Vec::new(), 0, SECTOR);
        for region in rows(REGIONS + 16, self.little(REGIONS + 8, 2)?) {
            let (start, length) = (self.little(region + 16, 8)?.min(self.length), self.little(region + 24, 4)?);
            if self.little(region, 4)? == BLOCK_TABLE {
                for part in (0..length).step_by(MIB as usize) {
                    let table = self.bytes(start + part, MIB)?;
                    let found = (part / 8..).zip(table.as_chunks().0.iter().copied().map(u64::from_le_bytes));
                    entries.extend(found.filter(|(_, entry)| *entry >= MIB));
                }
            } else if self.little(region, 4)? == METADATA {
                for item in rows(start + 32, self.little(start + 10, 2)?) {
                    let value = || self.little(start + self.little(item + 16, 4)?, 4);
                    match self.little(item, 4)? {
                        PARAMETERS => block_bytes = value()?,
                        SECTOR_SIZE => sector_bytes = value()?,
                        _ => {}
                    }
                }
            }
        }
        Ok(Vhdx { entries, block_bytes, sector_bytes })
    }

    /// Fewer at the file's end.
    fn bytes(&self, offset: u64, length: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length.min(self.length.saturating_sub(offset)) as usize];
        self.file.read_exact_at(&mut bytes, offset).map(|()| bytes)
    }

    fn little(&self, offset: u64, length: usize) -> Result<u64> {
        let mut bytes = [0; 8];
        let read = self.file.read_exact_at(&mut bytes[..length], offset);
        read.map(|()| u64::from_le_bytes(bytes)).with_context(|| format!("this {} file is cut short", self.format))
    }

    fn big(&self, offset: u64, length: usize) -> Result<u64> {
        Ok(self.little(offset, length)?.swap_bytes() >> (64 - 8 * length))
    }

    /// A VMDK's count of sectors, in bytes.
    fn sectors(&self, offset: u64) -> Result<u64> {
        Ok(self.little(offset, 8)?.saturating_mul(SECTOR))
    }
}
