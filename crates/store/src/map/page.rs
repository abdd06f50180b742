//! Layers, and the stored form of their pages.

use crate::codec::Encoding;
use crate::extent::{Content, Extent, Gaps, Place, Slot};
use crate::file::{FileId, Kind};
use crate::position::Epoch;
use blockpool_block::{BlockRange, Fingerprint};
use serde::{Deserialize, Serialize};

/// Each branch has at least two children, so no real layer is higher.
const MAX_HEIGHT: u8 = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Layer {
    pub file: FileId,
    pub entries: u64,
    /// Whether all its entries point to the home volume.
    pub is_at_home: bool,
    /// Of the root. A leaf's is 0.
    pub height: u8,
    pub root: Child,
}

impl Layer {
    pub fn is_sane(&self) -> bool {
        self.height <= MAX_HEIGHT
    }
}

/// Names a page of the same file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Child {
    /// Of a leaf, exactly the addresses that it has. Of a branch, one range from its first to its last.
    pub runs: Runs,
    pub offset: u64,
    pub bytes: u16,
    pub digest: Digest,
}

pub(crate) type Digest = [u8; 32];

/// Ranges in order, and at least one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Vec<(u64, u64)>", try_from = "Vec<(u64, u64)>")]
pub(crate) struct Runs(Box<[BlockRange]>);

impl Runs {
    pub fn ranges(&self) -> &[BlockRange] {
        &self.0
    }

    pub fn span(&self) -> BlockRange {
        self.0[0].start..self.0[self.0.len() - 1].end
    }
}

impl From<Runs> for Vec<(u64, u64)> {
    fn from(runs: Runs) -> Self {
        let mut gaps = Gaps::default();
        runs.0.iter().map(|run| (gaps.encode(run), run.end - run.start)).collect()
    }
}

impl TryFrom<Vec<(u64, u64)>> for Runs {
    type Error = &'static str;

    fn try_from(stored: Vec<(u64, u64)>) -> Result<Runs, Self::Error> {
        let mut gaps = Gaps::default();
        let runs: Option<Box<[BlockRange]>> = stored.iter().map(|(gap, blocks)| gaps.decode(*gap, *blocks)).collect();
        runs.filter(|runs| !runs.is_empty()).map(Runs).ok_or("no runs of addresses")
    }
}

/// In order, and never empty.
pub(crate) enum Page {
    Leaf(Box<[Extent]>),
    Branch(Box<[Child]>),
}

impl Page {
    pub fn decode(bytes: &[u8], height: u8) -> Option<Page> {
        if height == 0 {
            let extents = postcard::from_bytes::<Leaf>(bytes).ok()?.extents()?;
            return (!extents.is_empty()).then(|| Page::Leaf(extents.into()));
        }
        let children: Vec<Child> = postcard::from_bytes(bytes).ok()?;
        let is_in_order = children.is_sorted_by(|a, b| a.runs.span().end <= b.runs.span().start);
        (is_in_order && !children.is_empty()).then(|| Page::Branch(children.into()))
    }

    pub fn span(&self) -> BlockRange {
        match self {
            Page::Leaf(extents) => extents[0].range.start..extents[extents.len() - 1].range.end,
            Page::Branch(children) => children[0].runs.span().start..children[children.len() - 1].runs.span().end,
        }
    }

    /// What its parent says of it.
    pub fn runs(&self) -> Runs {
        let Page::Leaf(extents) = self else { return Runs([self.span()].into()) };
        let runs = extents.chunk_by(|a, b| a.range.end == b.range.start);
        Runs(runs.map(|run| run[0].range.start..run[run.len() - 1].range.end).collect())
    }

    pub fn memory_bytes(&self) -> usize {
        match self {
            Page::Leaf(extents) => size_of_val(&**extents),
            Page::Branch(children) => children.iter().map(|it| size_of_val(it) + size_of_val(it.runs.ranges())).sum(),
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Leaf {
    epochs: Vec<Epoch>,
    /// Each after its gap.
    entries: Vec<(u64, Entry)>,
}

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
}

impl Leaf {
    fn extents(&self) -> Option<Vec<Extent>> {
        let (mut gaps, mut last) = (Gaps::default(), None::<Slot>);
        let mut extents = Vec::with_capacity(self.entries.len());
        for (gap, entry) in &self.entries {
            let stored = |fingerprint, slot| (1, Content::Block { fingerprint, place: Place(Some(slot)) });
            let (blocks, content) = match *entry {
                Entry::Zeros { blocks } => (blocks, Content::Zeros),
                Entry::ZerosAtHome { blocks } => (blocks, Content::ZEROS_AT_HOME),
                Entry::AtHome { fingerprint } => (1, Content::at_home(fingerprint)),
                Entry::Next { fingerprint, encoding } => {
                    stored(fingerprint, Slot { offset: last?.bytes().end.try_into().ok()?, encoding, ..last? })
                }
                Entry::At { fingerprint, encoding, epoch, number, kind, offset } => {
                    let file = FileId { epoch: *self.epochs.get(usize::from(epoch))?, number, kind };
                    stored(fingerprint, Slot { file, offset, encoding })
                }
            };
            last = content.slot().or(last);
            extents.push(Extent { range: gaps.decode(*gap, blocks)?, content });
        }
        Some(extents)
    }
}

/// Fills one leaf.
#[derive(Default)]
pub(crate) struct LeafBuilder {
    leaf: Leaf,
    extents: Vec<Extent>,
    gaps: Gaps,
    last: Option<Slot>,
    bytes: usize,
}

impl LeafBuilder {
    /// The most that one more entry, with a new epoch, and the lengths of both lists can add.
    const MAX_GROWTH_BYTES: usize = 88;
    /// An entry is counted as at least this long, which bounds a leaf's memory and its list of runs.
    const MIN_ENTRY_BYTES: usize = 32;

    pub fn is_empty(&self) -> bool {
        self.extents.is_empty()
    }

    pub fn is_full(&self, page_bytes: u16) -> bool {
        self.bytes + Self::MAX_GROWTH_BYTES > page_bytes.into()
    }

    pub fn push(&mut self, extent: Extent) {
        let entry = match extent.content {
            Content::Zeros => Entry::Zeros { blocks: extent.blocks() },
            Content::ZEROS_AT_HOME => Entry::ZerosAtHome { blocks: extent.blocks() },
            Content::Block { fingerprint, place: Place(None) } => Entry::AtHome { fingerprint },
            Content::Block { fingerprint, place: Place(Some(slot)) } => self.stored(fingerprint, slot),
            Content::Unwritten | Content::Adopted | Content::Unreadable => unreachable!("no layer holds {extent:?}"),
        };
        let entry = (self.gaps.encode(&extent.range), entry);
        self.bytes += encoded_bytes(&entry).max(Self::MIN_ENTRY_BYTES);
        self.leaf.entries.push(entry);
        self.extents.push(extent);
    }

    fn stored(&mut self, fingerprint: Fingerprint, slot: Slot) -> Entry {
        let Slot { file, offset, encoding } = slot;
        if self.last.replace(slot).is_some_and(|last| last.file == file && last.bytes().end == offset.into()) {
            return Entry::Next { fingerprint, encoding };
        }
        let epoch = self.leaf.epochs.iter().position(|epoch| *epoch == file.epoch).unwrap_or_else(|| {
            self.bytes += encoded_bytes(&file.epoch);
            self.leaf.epochs.push(file.epoch);
            self.leaf.epochs.len() - 1
        });
        Entry::At { fingerprint, encoding, epoch: epoch as u16, number: file.number, kind: file.kind, offset }
    }

    pub fn finish(self) -> (Vec<u8>, Page) {
        (encode(&self.leaf), Page::Leaf(self.extents.into()))
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("these types always serialize")
}

pub(crate) fn encoded_bytes(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("these types always serialize")
}
