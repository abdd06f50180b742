//! A batch's header, and the preamble that frames it.

use crate::checkpoint::{Checkpoint, Segment};
use crate::cut::{Contents, Cut};
use crate::error::{Error, Result};
use crate::file::FileId;
use crate::map::Layer;
use crate::named::Named;
use crate::position::{Position, field};
use blockpool_block::BLOCK_BYTES;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

const MAGIC: [u8; 8] = *b"bp-batch";

/// Of everything but the preamble, which no version may change.
const VERSION: u32 = 1;

/// No more batches than this follow a checkpoint, which bounds what a takeover replays (D5).
pub(crate) const MAX_TAIL_BATCHES: usize = 32;
/// In a trail: three varints of 32 bits, one of 64, one of 16, and the digest.
const LONGEST_POSITION_BYTES: usize = 3 * 5 + 10 + 3 + 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Header {
    pub sequence: u64,
    /// The last one is the position before this. A batch lists all from its checkpoint on, so that they can be read
    /// side by side. The first checkpoint lists none.
    pub trail: Vec<Position>,
    pub body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Batch(Contents),
    Checkpoint(Arc<Checkpoint>),
    Rescue(Rescued),
}

/// A holder's writes above its mark. It has no layer if there were none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Rescued {
    pub layer: Option<Arc<Layer>>,
    pub segments: Vec<Segment>,
}

impl Rescued {
    /// One that holds anything counts for a byte, so that no write leaves [`Checkpoint::logged_bytes`] as it was.
    pub fn logged_bytes(&self) -> u64 {
        self.layer.is_some().into()
    }
}

impl Header {
    /// The layers and segments of a checkpoint or a rescue.
    pub fn named(&self) -> Vec<Named> {
        match &self.body {
            Body::Batch(_) => Vec::new(),
            Body::Checkpoint(checkpoint) => Named::all(&checkpoint.layers, &checkpoint.segments),
            Body::Rescue(rescued) => Named::all(rescued.layer.as_slice(), &rescued.segments),
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a header always serializes")
    }

    /// What the preamble and this header take with any trail, in whole blocks. It must have none yet.
    pub fn longest_frame_bytes(&self) -> usize {
        (Preamble::BYTES + self.encode().len() + MAX_TAIL_BATCHES * LONGEST_POSITION_BYTES)
            .next_multiple_of(BLOCK_BYTES)
    }

    /// None unless these are the bytes that the preamble names, and they make sense there.
    pub fn decode(preamble: &Preamble, bytes: &[u8]) -> Option<Header> {
        let header: Header = (blake3::hash(bytes) == preamble.hash).then(|| postcard::from_bytes(bytes).ok())??;
        let before = header.trail.len();
        let is_sane = match &header.body {
            Body::Batch(contents) => (1..=MAX_TAIL_BATCHES).contains(&before) && contents.entries() <= Cut::MAX_ENTRIES,
            Body::Checkpoint(checkpoint) => before <= 1 && checkpoint.is_sane(),
            Body::Rescue(rescued) => before == 1 && rescued.layer.iter().all(|layer| layer.is_sane()),
        };
        (is_sane && header.trail.iter().all(|before| *before < preamble.position)).then_some(header)
    }
}

/// A batch's first bytes, and again its last. It says where the batch lies, so either one finds the other.
#[derive(Clone, Copy)]
pub(crate) struct Preamble {
    pub position: Position,
    pub header_bytes: u32,
    hash: [u8; 32],
    version: u32,
}

impl Preamble {
    pub const BYTES: usize = 80;
    /// The position's digest is of the bytes before it.
    const DIGEST_AT: usize = 70;

    /// For a batch at this offset, with this header and this many bytes of blocks.
    pub fn new(file: FileId, offset: u64, header: &[u8], data_bytes: usize) -> Result<Preamble> {
        let blocks = 2 * (Preamble::BYTES + header.len()).div_ceil(BLOCK_BYTES) + data_bytes.div_ceil(BLOCK_BYTES);
        let (Ok(blocks), Ok(_)) = (u16::try_from(blocks), u32::try_from(offset + (blocks * BLOCK_BYTES) as u64)) else {
            return Error::refused("the batch is too long for a segment");
        };
        let first_block = (offset / BLOCK_BYTES as u64) as u32;
        let position = Position { epoch: file.epoch, segment: file.number, first_block, blocks, digest: [0; 8] };
        let hash = blake3::hash(header).into();
        let mut preamble = Preamble { position, header_bytes: header.len() as u32, hash, version: VERSION };
        preamble.position.digest = digest(&preamble.to_bytes());
        Ok(preamble)
    }

    pub fn to_bytes(self) -> Vec<u8> {
        let (version, header_bytes) = (self.version.to_be_bytes(), self.header_bytes.to_be_bytes());
        [&MAGIC[..], &version, &header_bytes, &self.hash, &self.position.to_bytes()].concat()
    }

    /// The one that these bytes begin with.
    pub fn at_start(bytes: &[u8]) -> Option<Preamble> {
        let bytes = bytes.get(..Preamble::BYTES).filter(|bytes| bytes.starts_with(&MAGIC))?;
        let preamble = Preamble {
            version: u32::from_be_bytes(field(bytes, 8)),
            header_bytes: u32::from_be_bytes(field(bytes, 12)),
            hash: field(bytes, 16),
            position: Position::from_bytes(&field(bytes, 48))?,
        };
        let batch = preamble.position.bytes();
        let fits = 2 * preamble.frame_bytes() <= batch.end - batch.start;
        (fits && preamble.position.digest == digest(bytes)).then_some(preamble)
    }

    /// The one that these bytes end with.
    pub fn at_end(bytes: &[u8]) -> Option<Preamble> {
        Preamble::at_start(bytes.last_chunk::<{ Preamble::BYTES }>()?)
    }

    pub fn check_version(&self) -> Result<()> {
        match self.version {
            VERSION => Ok(()),
            version => Err(Error::Version { file: FileId::of(self.position).name(), version }),
        }
    }

    /// What each copy of the preamble and the header takes, with its padding.
    pub fn frame_bytes(&self) -> u64 {
        (Preamble::BYTES as u64 + u64::from(self.header_bytes)).next_multiple_of(BLOCK_BYTES as u64)
    }
}

fn digest(preamble: &[u8]) -> [u8; 8] {
    field(blake3::hash(&preamble[..Preamble::DIGEST_AT]).as_bytes(), 0)
}
