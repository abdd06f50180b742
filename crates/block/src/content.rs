//! Blocks and their fingerprints.

use crate::hashing::{LANES, hash_blocks};
use crate::spares;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::cell::RefCell;
use std::fmt;
use std::ops::{Deref, Range};
use std::sync::{Arc, OnceLock};

pub const BLOCK_BYTES: usize = 4096;

/// A block's place in a volume, counted in blocks.
pub type BlockAddr = u64;
pub type BlockRange = Range<BlockAddr>;

/// The BLAKE3-256 hash of a block.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fingerprint(pub [u8; 32]);

impl Fingerprint {
    /// Stands for the block of zeros, which is never hashed, stored or sent.
    pub const ZERO: Fingerprint = Fingerprint([0; 32]);

    /// Short enough for tables and hints. Two blocks may share a key, so it never decides what a read returns.
    pub fn key(&self) -> u64 {
        u64::from_le_bytes(self.0.as_chunks().0[0])
    }
}

impl fmt::Debug for Fingerprint {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0[..4].iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

/// 4 KiB of content, cheap to clone. Its fingerprint only ever comes from hashing its bytes, also if they came from
/// the wire, so it is always true.
#[derive(Clone)]
pub struct Block(Option<Arc<Content>>);

/// In this order, the fingerprint usually shares a cache line with the reference count.
#[repr(C)]
pub(crate) struct Content {
    fingerprint: OnceLock<Fingerprint>,
    bytes: [u8; BLOCK_BYTES],
}

thread_local! {
    /// New blocks wait here until there are enough to fill the processor's lanes, or one's fingerprint is wanted. So
    /// those that arrive together are hashed together, whichever requests or messages they came in.
    static UNHASHED: RefCell<Vec<Arc<Content>>> = const { RefCell::new(Vec::new()) };
}

fn hash_waiting(waiting: &mut Vec<Arc<Content>>) {
    let mut blocks = [&ZEROS; LANES];
    blocks.iter_mut().zip(waiting.iter()).for_each(|(bytes, content)| *bytes = &content.bytes);
    let hashes = hash_blocks(&blocks[..waiting.len()]);
    for (content, hash) in waiting.drain(..).zip(hashes) {
        content.fingerprint.get_or_init(|| Fingerprint(hash));
    }
}

impl Content {
    fn new(bytes: &[u8; BLOCK_BYTES]) -> Arc<Content> {
        let mut spare = spares::take().unwrap_or_else(Content::blank);
        let content = Arc::get_mut(&mut spare).expect("nothing else holds a spare");
        content.fingerprint.take();
        content.bytes.copy_from_slice(bytes);
        spare
    }

    pub(crate) fn blank() -> Arc<Content> {
        Arc::new(Content { fingerprint: OnceLock::new(), bytes: ZEROS })
    }

    #[cold]
    fn hash_now(&self) -> Fingerprint {
        Block::hash_new_ones();
        // It may be waiting on another thread.
        *self.fingerprint.get_or_init(|| Fingerprint(hash_blocks(&[&self.bytes])[0]))
    }
}

static ZEROS: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];

impl Block {
    pub const ZERO: Block = Block(None);

    pub fn new(bytes: &[u8; BLOCK_BYTES]) -> Block {
        if *bytes == ZEROS {
            return Block::ZERO;
        }
        let content = Content::new(bytes);
        UNHASHED.with_borrow_mut(|waiting| {
            waiting.push(content.clone());
            if waiting.len() == LANES {
                hash_waiting(waiting);
            }
        });
        Block(Some(content))
    }

    /// Cuts bytes into blocks, filling the last with zeros.
    pub fn split(bytes: &[u8]) -> Vec<Block> {
        let (whole, rest) = bytes.as_chunks();
        let mut blocks: Vec<Block> = whole.iter().map(Block::new).collect();
        if !rest.is_empty() {
            let mut last = ZEROS;
            last[..rest.len()].copy_from_slice(rest);
            blocks.push(Block::new(&last));
        }
        blocks
    }

    /// Hashes the blocks that this thread has made, so that the thread that gets them needn't.
    pub fn hash_new_ones() {
        UNHASHED.with_borrow_mut(hash_waiting);
    }

    #[inline]
    pub fn fingerprint(&self) -> Fingerprint {
        let Some(content) = &self.0 else { return Fingerprint::ZERO };
        content.fingerprint.get().copied().unwrap_or_else(|| content.hash_now())
    }

    pub fn is_zero(&self) -> bool {
        self.0.is_none()
    }
}

impl Drop for Block {
    #[inline]
    fn drop(&mut self) {
        if let Some(content) = self.0.take().filter(|content| Arc::strong_count(content) == 1) {
            spares::put(content);
        }
    }
}

impl Deref for Block {
    type Target = [u8; BLOCK_BYTES];

    fn deref(&self) -> &Self::Target {
        self.0.as_ref().map_or(&ZEROS, |content| &content.bytes)
    }
}

impl PartialEq for Block {
    fn eq(&self, other: &Block) -> bool {
        self.fingerprint() == other.fingerprint()
    }
}

impl Eq for Block {}

impl fmt::Debug for Block {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Block({:?})", self.fingerprint())
    }
}

impl Serialize for Block {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(if self.is_zero() { &[] } else { &self[..] })
    }
}

impl<'de> Deserialize<'de> for Block {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Block, D::Error> {
        match <&[u8]>::deserialize(deserializer)? {
            [] => Ok(Block::ZERO),
            bytes => bytes.try_into().map(Block::new).map_err(|_| de::Error::invalid_length(bytes.len(), &"a block")),
        }
    }
}
