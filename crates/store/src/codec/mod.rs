//! How one block is stored.

#[cfg_attr(compact_blocks, path = "compact_frame.rs")]
mod frame;

use blockpool_block::{BLOCK_BYTES, Block, Payload};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Codec {
    Raw,
    /// Level 1, for each block by itself. Blocks that hardly shrink stay raw.
    Zstd,
}

/// A stored block's codec and length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Encoding {
    Raw,
    Zstd { bytes: u16 },
}

impl Codec {
    /// The same block always gives the same bytes, which a repeated write relies on (S3).
    pub(crate) fn encode(self, block: Block) -> (Encoding, Payload) {
        if self == Codec::Zstd
            && let Some(frame) = frame::compress(&block)
        {
            return (Encoding::Zstd { bytes: frame.len() as u16 }, Payload::Bytes(frame.into()));
        }
        (Encoding::Raw, Payload::Block(block))
    }
}

impl Encoding {
    pub fn bytes(self) -> u32 {
        match self {
            Encoding::Raw => BLOCK_BYTES as u32,
            Encoding::Zstd { bytes } => bytes.into(),
        }
    }

    pub fn decode(self, stored: &[u8]) -> Option<Block> {
        if self == Encoding::Raw {
            return stored.try_into().ok().map(Block::new);
        }
        frame::decompress(stored)
    }
}
