//! A page of entries. It stays in its stored form, which takes under half the memory, and is decoded piece by piece.

use crate::codec::Encoding;
use crate::extent::{Content, Extent, Gaps, Place, Slot};
use crate::file::{FileId, Kind};
use crate::position::Epoch;
use blockpool_block::{BlockAddr, BlockRange, Fingerprint};
use serde::{Deserialize, Serialize};

/// Decoding can begin at one entry in so many.
const ENTRIES_PER_START: usize = 16;

/// A stored leaf is a list of epochs, and a list of these, each after its gap.
#[derive(Serialize, Deserialize)]
enum Entry {
    Zeros {
        blocks: u64,
    },
    ZerosAtHome {
        blocks: u64,
    },
    AtHome {
        fingerprint: Fingerprint,
    },
    /// Right after the last stored block of this leaf, in the same segment.
    Next {
        fingerprint: Fingerprint,
        encoding: Encoding,
    },
    /// `epoch` is an index into the leaf's list.
    At {
        fingerprint: Fingerprint,
        encoding: Encoding,
        epoch: u16,
        number: u32,
        kind: Kind,
        offset: u32,
    },
    KeptZeros {
        blocks: u64,
    },
    /// A block of an adopted volume that could not be read when it was to get its fingerprint.
    Unchecked,
}

/// It has at least one entry, and all make sense.
pub(crate) struct Leaf {
    epochs: Vec<Epoch>,
    entries: Box<[u8]>,
    /// The first address at each of `starts`. Kept apart, they share few cache lines.
    addresses: Box<[BlockAddr]>,
    starts: Box<[Cursor]>,
    end: BlockAddr,
}

#[derive(Clone, Copy, Default)]
struct Cursor {
    at: usize,
    gaps: Gaps,
    last: Option<Slot>,
}

impl Cursor {
    /// None at the end, or if the entry makes no sense.
    fn next(&mut self, epochs: &[Epoch], entries: &[u8]) -> Option<Extent> {
        let ((gap, entry), rest) = postcard::take_from_bytes(&entries[self.at..]).ok()?;
        self.at = entries.len() - rest.len();
        let stored = |fingerprint, slot| (1, Content::Block { fingerprint, place: Place(Some(slot)) });
        let (blocks, content) = match entry {
            Entry::Zeros { blocks } => (blocks, Content::Zeros),
            Entry::KeptZeros { blocks } => (blocks, Content::KeptZeros),
            Entry::Unchecked => (1, Content::Adopted),
            Entry::ZerosAtHome { blocks } => (blocks, Content::ZEROS_AT_HOME),
            Entry::AtHome { fingerprint } => (1, Content::at_home(fingerprint)),
            Entry::Next { fingerprint, encoding } => {
                let last = self.last?;
                stored(fingerprint, Slot { offset: last.bytes().end.try_into().ok()?, encoding, ..last })
            }
            Entry::At { fingerprint, encoding, epoch, number, kind, offset } => {
                let file = FileId { epoch: *epochs.get(usize::from(epoch))?, number, kind };
                stored(fingerprint, Slot { file, offset, encoding })
            }
        };
        self.last = content.slot().or(self.last);
        Some(Extent { range: self.gaps.decode(gap, blocks)?, content })
    }
}

impl Leaf {
    pub fn decode(bytes: &[u8]) -> Option<Leaf> {
        let ((epochs, count), entries): ((Vec<Epoch>, usize), _) = postcard::take_from_bytes(bytes).ok()?;
        let (mut cursor, mut addresses, mut starts, mut end) = (Cursor::default(), Vec::new(), Vec::new(), None);
        for index in 0..count {
            let start = cursor;
            let Extent { range, .. } = cursor.next(&epochs, entries)?;
            if index % ENTRIES_PER_START == 0 {
                addresses.push(range.start);
                starts.push(start);
            }
            end = Some(range.end);
        }
        let entries = entries[..cursor.at].into();
        Some(Leaf { epochs, entries, addresses: addresses.into(), starts: starts.into(), end: end? })
    }

    pub fn span(&self) -> BlockRange {
        self.addresses[0]..self.end
    }

    /// Those that overlap the range.
    pub fn extents(&self, range: &BlockRange) -> Vec<Extent> {
        let mut cursor = self.starts[self.addresses.partition_point(|first| *first <= range.start).saturating_sub(1)];
        let all = std::iter::from_fn(|| cursor.next(&self.epochs, &self.entries));
        all.skip_while(|it| it.range.end <= range.start).take_while(|it| it.range.start < range.end).collect()
    }

    pub fn memory_bytes(&self) -> usize {
        self.entries.len() + size_of_val(&*self.epochs) + size_of_val(&*self.addresses) + size_of_val(&*self.starts)
    }
}

#[derive(Default)]
pub(crate) struct LeafBuilder {
    epochs: Vec<Epoch>,
    entries: Vec<u8>,
    count: usize,
    gaps: Gaps,
    last: Option<Slot>,
}

impl LeafBuilder {
    const MAX_EPOCH_BYTES: usize = 15;
    /// The most that one more entry, with a new epoch, and the lengths of both lists can add.
    const MAX_GROWTH_BYTES: usize = 88;
    /// Entries are counted as at least this long, which bounds a leaf's list of runs.
    const MIN_ENTRY_BYTES: usize = 32;

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn is_full(&self, page_bytes: u16) -> bool {
        let bytes =
            self.entries.len().max(self.count * Self::MIN_ENTRY_BYTES) + self.epochs.len() * Self::MAX_EPOCH_BYTES;
        bytes + Self::MAX_GROWTH_BYTES > page_bytes.into()
    }

    pub fn push(&mut self, extent: Extent) {
        let entry = match extent.content {
            Content::Zeros => Entry::Zeros { blocks: extent.blocks() },
            Content::KeptZeros => Entry::KeptZeros { blocks: extent.blocks() },
            Content::ZEROS_AT_HOME => Entry::ZerosAtHome { blocks: extent.blocks() },
            Content::Block { fingerprint, place: Place(None) } => Entry::AtHome { fingerprint },
            Content::Block { fingerprint, place: Place(Some(slot)) } => self.stored(fingerprint, slot),
            Content::Adopted if extent.blocks() == 1 => Entry::Unchecked,
            Content::Unwritten | Content::Adopted | Content::Unreadable => unreachable!("no layer holds {extent:?}"),
        };
        self.entries = append(std::mem::take(&mut self.entries), &(self.gaps.encode(&extent.range), entry));
        self.count += 1;
    }

    fn stored(&mut self, fingerprint: Fingerprint, slot: Slot) -> Entry {
        let Slot { file, offset, encoding } = slot;
        if self.last.replace(slot).is_some_and(|last| last.file == file && last.bytes().end == offset.into()) {
            return Entry::Next { fingerprint, encoding };
        }
        let epoch = self.epochs.iter().position(|epoch| *epoch == file.epoch).unwrap_or_else(|| {
            self.epochs.push(file.epoch);
            self.epochs.len() - 1
        });
        Entry::At { fingerprint, encoding, epoch: epoch as u16, number: file.number, kind: file.kind, offset }
    }

    pub fn finish(self) -> Vec<u8> {
        [append(Vec::new(), &(self.epochs, self.count)), self.entries].concat()
    }
}

pub(super) fn append(bytes: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, bytes).expect("these types always serialize")
}
