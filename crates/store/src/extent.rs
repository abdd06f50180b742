//! What the map says about a range of blocks.

use crate::codec::Encoding;
use crate::file::FileId;
use crate::position::Epoch;
use blockpool_block::{BlockAddr, BlockRange, Fingerprint};
use std::ops::Range;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Extent {
    pub range: BlockRange,
    pub content: Content,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    /// The origin's, or zeros.
    Unwritten,
    Zeros,
    /// Zeros whose write-back allocates their space. A view shows them as `Zeros`.
    KeptZeros,
    /// Exactly one block.
    Block {
        fingerprint: Fingerprint,
        place: Place,
    },
    /// In an adopted home volume, with no fingerprint. After reading it, check that it is still unwritten, since
    /// write-back may have changed it meanwhile.
    Adopted,
    /// A page of the map can't be read now (D1).
    Unreadable,
}

/// Where a block is: in a segment, or at its own address in the home volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place(pub(crate) Option<Slot>);

/// A stored block's bytes in a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Slot {
    pub file: FileId,
    pub offset: u32,
    pub encoding: Encoding,
}

impl Slot {
    pub fn bytes(&self) -> Range<u64> {
        self.offset.into()..u64::from(self.offset) + u64::from(self.encoding.bytes())
    }
}

impl Content {
    /// Zeros that have been written back. They may span many blocks, and a view shows them as `Zeros`.
    pub(crate) const ZEROS_AT_HOME: Content = Content::at_home(Fingerprint::ZERO);

    pub(crate) const fn at_home(fingerprint: Fingerprint) -> Content {
        Content::Block { fingerprint, place: Place(None) }
    }

    pub fn fingerprint(&self) -> Option<Fingerprint> {
        if let Content::Block { fingerprint, .. } = self { Some(*fingerprint) } else { None }
    }

    /// Whether it is a stored block that this epoch or a later one is not known to have written.
    pub fn may_be_from_before(&self, epoch: Epoch) -> bool {
        matches!(self, Content::Block { place, .. } if place.0.is_none_or(|slot| slot.file.epoch < epoch))
    }

    /// Of either kind, and not written back.
    pub(crate) fn is_zeros(&self) -> bool {
        matches!(self, Content::Zeros | Content::KeptZeros)
    }

    pub(crate) fn is_at_home(&self) -> bool {
        matches!(self, Content::Block { place: Place(None), .. } | Content::Adopted)
    }

    pub(crate) fn slot(&self) -> Option<Slot> {
        match self {
            Content::Block { place, .. } => place.0,
            _ => None,
        }
    }
}

impl Extent {
    pub(crate) fn one(address: BlockAddr, content: Content) -> Extent {
        Extent { range: address..address + 1, content }
    }

    pub(crate) fn blocks(&self) -> u64 {
        self.range.end - self.range.start
    }
}

pub(crate) fn overlap(a: &BlockRange, b: &BlockRange) -> BlockRange {
    a.start.max(b.start)..a.end.min(b.end)
}

/// Those of the items that overlap the range. They must be in order, and not overlap each other.
pub(crate) fn overlapping<'a, T>(items: &'a [T], range: &BlockRange, of: impl Fn(&T) -> BlockRange) -> &'a [T] {
    let rest = &items[items.partition_point(|item| of(item).end <= range.start)..];
    match rest.first() {
        Some(first) if of(first).start < range.end => &rest[..rest.partition_point(|item| of(item).start < range.end)],
        _ => &[],
    }
}

/// Stored lists give each range by its distance from the end of the one before, so they can't be out of order.
#[derive(Clone, Copy, Default)]
pub(crate) struct Gaps {
    end: BlockAddr,
}

impl Gaps {
    pub fn encode(&mut self, range: &BlockRange) -> u64 {
        assert!(self.end <= range.start && !range.is_empty(), "ranges are in order");
        range.start - std::mem::replace(&mut self.end, range.end)
    }

    pub fn decode(&mut self, gap: u64, blocks: u64) -> Option<BlockRange> {
        let start = self.end.checked_add(gap)?;
        self.end = start.checked_add(blocks)?;
        (blocks > 0).then_some(start..self.end)
    }
}
