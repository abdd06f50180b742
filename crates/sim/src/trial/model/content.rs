//! What guests write. A *cell* is half a block, so that writes can be partial, and holds one number.

use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, Image, ImageId, Volume, VolumeId};
use blockpool_store::{Description, Home};

pub(crate) type Value = u64;

pub(crate) const CELL_BYTES: usize = BLOCK_BYTES / 2;
/// Guests use this many of a disk's blocks.
pub(crate) const BLOCKS: u64 = 24;
pub(crate) const CELLS: usize = 2 * BLOCKS as usize;
/// The image, and what an adopted volume holds, end before the disk does.
const ORIGINAL_BLOCKS: u64 = 16;
const ORIGINAL: Value = 1 << 60;
const GARBAGE: Value = Value::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Blank,
    Clone,
    Plain,
    Adopted,
}

impl Kind {
    pub(crate) fn description(self, id: u64) -> Description {
        let blank = Description::blank(BLOCKS * BLOCK_BYTES as u64);
        let home = |adopted| Some(Home { volume: Volume::new("home", VolumeId(id), blank.size_bytes), adopted });
        match self {
            Kind::Blank => blank,
            Kind::Clone => Description { origin: Some(image()), ..blank },
            Kind::Plain => Description { home: home(0..0), ..blank },
            Kind::Adopted => Description { home: home(0..BLOCKS), ..blank },
        }
    }

    pub(crate) fn first_values(self) -> Vec<Value> {
        let has_content = matches!(self, Kind::Clone | Kind::Adopted);
        values_of(&(0..BLOCKS).map(|addr| if has_content { original(addr) } else { Block::ZERO }).collect::<Vec<_>>())
    }
}

pub(crate) fn image() -> Image {
    Image::new(ImageId(1), Volume::new("image", VolumeId(1), ORIGINAL_BLOCKS * BLOCK_BYTES as u64))
}

pub(crate) fn original(addr: BlockAddr) -> Block {
    let values = [2 * addr, 2 * addr + 1].map(|cell| if addr < ORIGINAL_BLOCKS { ORIGINAL + cell } else { 0 });
    Block::split(&bytes_of(&values)).remove(0)
}

/// A cell has its number at both ends, and zeros between.
pub(crate) fn bytes_of(values: &[Value]) -> Vec<u8> {
    let mut bytes = vec![0; values.len() * CELL_BYTES];
    for (cell, value) in bytes.chunks_mut(CELL_BYTES).zip(values) {
        cell[..8].copy_from_slice(&value.to_le_bytes());
        cell[CELL_BYTES - 8..].copy_from_slice(&value.to_le_bytes());
    }
    bytes
}

pub(crate) fn values_of(blocks: &[Block]) -> Vec<Value> {
    let value_of = |cell: &[u8]| {
        let value = Value::from_le_bytes(cell.as_chunks().0[0]);
        if cell == bytes_of(&[value]) { value } else { GARBAGE }
    };
    blocks.iter().flat_map(|block| block.chunks(CELL_BYTES)).map(value_of).collect()
}
