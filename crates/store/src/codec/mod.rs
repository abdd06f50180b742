//! How one block is stored.

use blockpool_block::{BLOCK_BYTES, Block, Payload};
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use zstd::bulk::{Compressor, Decompressor};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Codec {
    Raw,
    /// Level 1, for each block by itself. Blocks that hardly shrink stay raw.
    Zstd,
}

/// A block that compresses to more than this isn't worth decompressing at each read.
const LONGEST_COMPRESSED_BYTES: usize = BLOCK_BYTES / 8 * 7;

/// A stored block's codec and length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Encoding {
    Raw,
    Zstd { bytes: u16 },
}

thread_local! {
    // A context takes longer to make than a block takes to compress.
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(Compressor::new(1).expect("level 1 exists"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

impl Codec {
    /// The same block always gives the same bytes, which a repeated write relies on (S3).
    pub(crate) fn encode(self, block: Block) -> (Encoding, Payload) {
        if self == Codec::Zstd {
            let mut room = [0; LONGEST_COMPRESSED_BYTES];
            if let Ok(bytes) = COMPRESSOR.with_borrow_mut(|zstd| zstd.compress_to_buffer(&block[..], &mut room[..])) {
                return (Encoding::Zstd { bytes: bytes as u16 }, Payload::Bytes(room[..bytes].to_vec().into()));
            }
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
        let mut block = [0; BLOCK_BYTES];
        let bytes = DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress_to_buffer(stored, &mut block[..])).ok()?;
        (bytes == BLOCK_BYTES).then(|| Block::new(&block))
    }
}
