//! Epochs, and positions in a disk's history.

use blockpool_block::BLOCK_BYTES;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::ops::Range;

/// One head's term. Several takers may try the same number, and the nonce, drawn at random, keeps their files apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch {
    pub number: u32,
    pub nonce: u64,
}

/// The end of a whole batch or rescue file. It holds a digest of that batch's header, so it opens nothing else.
///
/// Later positions of a disk's history are greater. An epoch's rescue files come after all its batches.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    pub(crate) epoch: Epoch,
    pub(crate) segment: u32,
    pub(crate) first_block: u32,
    pub(crate) blocks: u16,
    pub(crate) digest: [u8; 8],
}

/// An epoch's files are numbered from 0. The numbers from here on are those of its rescue files.
pub(crate) const FIRST_RESCUE_NUMBER: u32 = 0xf000_0000;
/// The rescue files from here on are spare copies, which stand in for no holder.
pub(crate) const FIRST_SPARE_NUMBER: u32 = 0xf800_0000;

impl Position {
    pub const BYTES: usize = 32;
    /// So many of those come before the check.
    pub const FIELD_BYTES: usize = 30;

    /// The epoch that wrote it.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn is_rescue(&self) -> bool {
        self.segment >= FIRST_RESCUE_NUMBER
    }

    /// Whether it is the rescue of a peer that was not sealed, and so may have taken more writes since.
    pub fn is_spare(&self) -> bool {
        self.segment >= FIRST_SPARE_NUMBER
    }

    pub fn to_bytes(&self) -> [u8; Position::BYTES] {
        let mut bytes = [0; Position::BYTES];
        bytes[..4].copy_from_slice(&self.epoch.number.to_be_bytes());
        bytes[4..12].copy_from_slice(&self.epoch.nonce.to_be_bytes());
        bytes[12..16].copy_from_slice(&self.segment.to_be_bytes());
        bytes[16..20].copy_from_slice(&self.first_block.to_be_bytes());
        bytes[20..22].copy_from_slice(&self.blocks.to_be_bytes());
        bytes[22..30].copy_from_slice(&self.digest);
        let check = blake3::hash(&bytes[..30]);
        bytes[30..].copy_from_slice(&check.as_bytes()[..2]);
        bytes
    }

    /// None if the bytes fail their check.
    pub fn from_bytes(bytes: &[u8; Position::BYTES]) -> Option<Position> {
        Some(Position::from_fields(&field(bytes, 0))).filter(|position| position.to_bytes() == *bytes)
    }

    /// For a record that has a check of its own.
    pub fn from_fields(bytes: &[u8; Position::FIELD_BYTES]) -> Position {
        Position {
            epoch: Epoch { number: u32::from_be_bytes(field(bytes, 0)), nonce: u64::from_be_bytes(field(bytes, 4)) },
            segment: u32::from_be_bytes(field(bytes, 12)),
            first_block: u32::from_be_bytes(field(bytes, 16)),
            blocks: u16::from_be_bytes(field(bytes, 20)),
            digest: field(bytes, 22),
        }
    }

    /// Where its batch lies in its segment.
    pub(crate) fn bytes(&self) -> Range<u64> {
        let start = u64::from(self.first_block) * BLOCK_BYTES as u64;
        start..start + self.length()
    }

    pub(crate) fn length(&self) -> u64 {
        u64::from(self.blocks) * BLOCK_BYTES as u64
    }
}

pub(crate) fn field<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    *bytes[at..].first_chunk().expect("a field lies within its record")
}

impl fmt::Debug for Position {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}/{:x}/{}", self.epoch.number, self.segment, self.first_block)
    }
}
