//! A stand-in for [`crate::Block`] that lets the storm model hold a whole site's caches in one process.
//!
//! Only `--cfg compact_blocks` puts it in place. That is no Cargo feature, so no dependency can switch it on, and the
//! daemon refuses to compile with it. Its fingerprints have only 64 bits, and are easy to forge.
//!
//! It can hold any bytes. The model's sectors each repeat one *word* of eight bytes, and a block of such sectors is
//! kept as its words. Its bytes are made only when something looks at them, as a merge of a partial write does.

use crate::{BLOCK_BYTES, Fingerprint, mix};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::cell::OnceCell;
use std::fmt;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

const SECTOR_BYTES: usize = 512;

type Bytes = [u8; BLOCK_BYTES];
type Words = [u64; BLOCK_BYTES / SECTOR_BYTES];

static ZEROS: Bytes = [0; BLOCK_BYTES];

#[derive(Clone)]
pub struct Block {
    /// The word that all sectors repeat, or else a hash of the content.
    key: u64,
    /// Empty only if all sectors repeat the key.
    body: OnceCell<Arc<Body>>,
}

struct Body {
    words: Option<Words>,
    bytes: OnceLock<Box<Bytes>>,
}

impl Block {
    #[expect(clippy::declare_interior_mutable_const, reason = "the cell of a block of zeros stays empty")]
    pub const ZERO: Block = Block { key: 0, body: OnceCell::new() };

    pub fn new(bytes: &Bytes) -> Block {
        let (sectors, _) = bytes.as_chunks::<SECTOR_BYTES>();
        let first_word = |bytes: &[u8]| u64::from_le_bytes(bytes.as_chunks().0[0]);
        if sectors.iter().all(|sector| sector[8..] == sector[..SECTOR_BYTES - 8]) {
            return Block::of_words(std::array::from_fn(|sector| first_word(&sectors[sector])));
        }
        let body = Body { words: None, bytes: Box::new(*bytes).into() };
        Block { key: first_word(blake3::hash(bytes).as_bytes()), body: Arc::new(body).into() }
    }

    #[inline]
    pub fn of_words(words: Words) -> Block {
        if words.iter().all(|word| *word == words[0]) {
            return Block { key: words[0], body: OnceCell::new() };
        }
        let key = words.iter().fold(1, |hash, word| mix(hash ^ word));
        Block { key, body: Arc::new(Body { words: Some(words), bytes: OnceLock::new() }).into() }
    }

    /// None unless each sector repeats a word.
    pub fn words(&self) -> Option<Words> {
        self.body.get().map_or(Some([self.key; _]), |body| body.words)
    }

    pub fn many<'a>(contents: impl IntoIterator<Item = &'a Bytes>) -> Vec<Block> {
        contents.into_iter().map(Block::new).collect()
    }

    /// Cuts bytes into blocks, filling the last with zeros.
    pub fn split(bytes: &[u8]) -> Vec<Block> {
        let padded = |chunk: &[u8]| {
            let mut block = ZEROS;
            block[..chunk.len()].copy_from_slice(chunk);
            Block::new(&block)
        };
        bytes.chunks(BLOCK_BYTES).map(padded).collect()
    }

    #[inline]
    pub fn fingerprint(&self) -> Fingerprint {
        let mut bytes = [0; 32];
        // Zeros follow the key, so no block has the fingerprint of all ones, which an index uses to say nothing.
        bytes[..8].copy_from_slice(&self.key.to_le_bytes());
        Fingerprint(bytes)
    }

    pub fn is_zero(&self) -> bool {
        self.key == 0
    }

    /// Its body tells it from other zeros.
    pub fn kept_zeros() -> Block {
        Block { key: 0, body: Arc::new(Body { words: Some([0; _]), bytes: OnceLock::new() }).into() }
    }

    pub fn keeps_space(&self) -> bool {
        self.is_zero() && self.body.get().is_some()
    }
}

impl Deref for Block {
    type Target = Bytes;

    fn deref(&self) -> &Bytes {
        if self.is_zero() {
            return &ZEROS;
        }
        let body = self.body.get_or_init(|| Arc::new(Body { words: Some([self.key; _]), bytes: OnceLock::new() }));
        body.bytes.get_or_init(|| {
            let mut bytes = Box::new(ZEROS);
            for (sector, word) in bytes.chunks_mut(SECTOR_BYTES).zip(body.words.into_iter().flatten()) {
                sector.as_chunks_mut().0.fill(word.to_le_bytes());
            }
            bytes
        })
    }
}

impl PartialEq for Block {
    fn eq(&self, other: &Block) -> bool {
        self.key == other.key
    }
}

impl Eq for Block {}

impl fmt::Debug for Block {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Block({:?})", self.fingerprint())
    }
}

/// Gives the right length and no content. The model serializes messages only to measure them.
impl Serialize for Block {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(if self.is_zero() { &[] } else { &ZEROS })
    }
}

impl<'de> Deserialize<'de> for Block {
    fn deserialize<D: Deserializer<'de>>(_: D) -> Result<Block, D::Error> {
        Err(de::Error::custom("a compact block has no form on the wire"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_bytes_come_back_and_only_equal_bytes_make_equal_blocks() {
        let mut odd = *Block::of_words([7; 8]);
        odd[4000] ^= 1;
        let words = [[0; 8], [7; 8], [7, 7, 7, 7, 7, 7, 7, 8], [8, 7, 7, 7, 7, 7, 7, 7], [0, 0, 7, 0, 0, 0, 0, 0]];
        let contents: Vec<Bytes> = words.iter().map(|words| *Block::of_words(*words)).chain([odd]).collect();
        let blocks = Block::split(contents.as_flattened());
        assert_eq!(Block::many(&contents), blocks);
        for (number, block) in blocks.iter().enumerate() {
            assert_eq!((**block, block.words()), (contents[number], words.get(number).copied()));
            assert_eq!(blocks.iter().filter(|other| other.fingerprint() == block.fingerprint()).count(), 1);
        }
        assert_ne!(Block::new(&[0xff; BLOCK_BYTES]).fingerprint(), Fingerprint([0xff; 32]));
        assert_eq!((blocks[0].clone(), blocks[0].fingerprint()), (Block::ZERO, Fingerprint::ZERO));
        assert!(Block::kept_zeros().keeps_space() && !blocks[0].keeps_space());
    }
}
