//! An image's index as data: its format on the array, and how it is built. `image` reads it for a host.
//!
//! The index is a tree of blocks, each of which lists 128 fingerprints, its *entries*:
//!
//! - a *piece* lists the blocks of one page of the image;
//! - each level above lists the blocks of the level below;
//! - the *header* is the top. Its own fingerprint is the *digest* that the image's record holds.
//!
//! So a block of the index is the right one, for this place in this image, exactly if its fingerprint is its parent's
//! entry (R13). A stretch of zeros in the image has [`Fingerprint::ZERO`] for its entry at every level, and the blocks
//! below such an entry are neither written nor read.
//!
//! The volume has the header first, and then each level in turn, down to the pieces. The header ends with:
//!
//! | bytes | field, little-endian |
//! |---|---|
//! | 8 | `bp-index` |
//! | 8 | version |
//! | 8 | the identity of the image's volume |
//! | 8 | the image's size in bytes |

mod builder;
#[cfg(test)]
mod tests;

pub use builder::{Builder, build};

use crate::page::PAGE_BLOCKS;
use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, Fingerprint, OWN_VOLUME_PREFIX, Volume, VolumeId, mix};
use std::ops::Range;

/// How much of an image one piece describes.
pub const PAGE_BYTES: u64 = PAGE_BLOCKS as u64 * BLOCK_BYTES as u64;
/// How many entries a block has.
pub const ENTRIES: u64 = (BLOCK_BYTES / ENTRY_BYTES) as u64;
const _: () = assert!(ENTRIES == PAGE_BLOCKS as u64);

/// The entry for a page of which the index says nothing. No block has this fingerprint.
pub const NO_BLOCK: Fingerprint = Fingerprint([u8::MAX; ENTRY_BYTES]);

const ENTRY_BYTES: usize = size_of::<Fingerprint>();
/// The header's fields take the place of its last entry.
const HEADER_ENTRIES: u64 = ENTRIES - 1;
const MAGIC: &[u8; 8] = b"bp-index";
const VERSION: u64 = 1;

/// A block's place in the tree. Pieces are at level 0, and have the numbers of their pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node {
    pub level: u32,
    pub number: u64,
}

impl Node {
    /// The block at this level that leads to the page's piece.
    pub fn above(page: u64, level: u32) -> Node {
        Node { level, number: page / ENTRIES.pow(level) }
    }
}

/// The shape of one image's index, which follows from the image's size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    image: VolumeId,
    image_bytes: u64,
    header_level: u32,
}

impl Layout {
    pub fn of(image: &Volume) -> Layout {
        let mut layout = Layout { image: image.id, image_bytes: image.size_bytes, header_level: 1 };
        while layout.width(layout.header_level - 1) > HEADER_ENTRIES {
            layout.header_level += 1;
        }
        layout
    }

    /// Where the index is stored.
    pub fn volume(&self) -> Volume {
        let (name, id) = volume_of(self.image);
        Volume::new(name, id, self.addr(Node { level: 0, number: self.pages() }) * BLOCK_BYTES as u64)
    }

    pub fn pages(&self) -> u64 {
        self.image_bytes.div_ceil(PAGE_BYTES).max(1)
    }

    pub fn header(&self) -> Node {
        Node { level: self.header_level, number: 0 }
    }

    pub fn addr(&self, node: Node) -> BlockAddr {
        (node.level + 1..=self.header_level).map(|level| self.width(level)).sum::<u64>() + node.number
    }

    /// The numbers of the blocks that this one lists, one level down.
    pub fn children(&self, parent: Node) -> Range<u64> {
        parent.number * ENTRIES..((parent.number + 1) * ENTRIES).min(self.width(parent.level - 1))
    }

    /// The blocks of the image that this page's piece lists.
    pub fn blocks_of(&self, page: u64) -> Range<BlockAddr> {
        page * ENTRIES..((page + 1) * ENTRIES).min(self.image_bytes.div_ceil(BLOCK_BYTES as u64))
    }

    /// The block at `node`, if these are its entries.
    pub fn block_at(&self, node: Node, entries: impl IntoIterator<Item = Fingerprint>) -> Block {
        let mut bytes = *listing(entries);
        if node == self.header() {
            bytes[BLOCK_BYTES - ENTRY_BYTES..].copy_from_slice(&self.header_fields(VERSION));
        }
        Block::new(&bytes)
    }

    /// Whether `block` belongs at `node`, given the digest or the parent's entry for it. A header must also be of this
    /// version and this image.
    pub fn verifies(&self, node: Node, expected: Fingerprint, block: &Block) -> bool {
        block.fingerprint() == expected && (node != self.header() || block.ends_with(&self.header_fields(VERSION)))
    }

    /// A fingerprint of the image's content and size. Unlike the digest, it is the same for every copy of the image.
    /// None if `header` is not the index's.
    pub fn content(&self, digest: Fingerprint, header: &Block) -> Option<Fingerprint> {
        let anonymous = Layout { image: VolumeId(0), ..*self }.header_fields(VERSION);
        let fingerprint = Fingerprint::of(&[&header[..BLOCK_BYTES - ENTRY_BYTES], &anonymous].concat());
        self.verifies(self.header(), digest, header).then_some(fingerprint)
    }

    /// How many blocks a level has.
    pub fn width(&self, level: u32) -> u64 {
        self.pages().div_ceil(ENTRIES.pow(level))
    }

    fn header_fields(&self, version: u64) -> Vec<u8> {
        [*MAGIC, version.to_le_bytes(), self.image.0.to_le_bytes(), self.image_bytes.to_le_bytes()].concat()
    }
}

/// The name and the identity of the index's volume. Both follow from the image's identity, which is never reused (R19).
pub fn volume_of(image: VolumeId) -> (String, VolumeId) {
    (format!("{OWN_VOLUME_PREFIX}index-{image}"), VolumeId(mix(image.0 ^ u64::from_le_bytes(*MAGIC))))
}

/// What a block of the index says of the block with this number in the level below, or this address in the image.
pub fn entry(parent: &Block, number: u64) -> Fingerprint {
    Fingerprint(parent.as_chunks().0[(number % ENTRIES) as usize])
}

/// The piece for a page with this content. The image's last page may be short.
pub fn piece_of(page: &[u8]) -> Block {
    listing(page.chunks(BLOCK_BYTES).map(Fingerprint::of))
}

/// A block with these entries, and zeros after them.
pub fn listing(entries: impl IntoIterator<Item = Fingerprint>) -> Block {
    let mut bytes = [0; BLOCK_BYTES];
    bytes.as_chunks_mut().0.iter_mut().zip(entries).for_each(|(place, entry)| *place = entry.0);
    Block::new(&bytes)
}
