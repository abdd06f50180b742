//! Layers, and the stored form of their pages.

use super::leaf::Leaf;
use crate::extent::Gaps;
use crate::file::FileId;
use blockpool_block::BlockRange;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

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
pub(crate) struct Runs(Arc<[BlockRange]>);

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
        let runs: Option<Arc<[BlockRange]>> = stored.iter().map(|(gap, blocks)| gaps.decode(*gap, *blocks)).collect();
        runs.filter(|runs| !runs.is_empty()).map(Runs).ok_or("no runs of addresses")
    }
}

/// In order, and never empty.
pub(crate) enum Page {
    Leaf(Leaf),
    Branch(Box<[Child]>),
}

impl Page {
    pub fn decode(bytes: &[u8], height: u8) -> Option<Page> {
        if height == 0 {
            return Leaf::decode(bytes).map(Page::Leaf);
        }
        let children: Vec<Child> = postcard::from_bytes(bytes).ok()?;
        let is_in_order = children.is_sorted_by(|a, b| a.runs.span().end <= b.runs.span().start);
        (is_in_order && !children.is_empty()).then(|| Page::Branch(children.into()))
    }

    pub fn span(&self) -> BlockRange {
        match self {
            Page::Leaf(leaf) => leaf.span(),
            Page::Branch(children) => children[0].runs.span().start..children[children.len() - 1].runs.span().end,
        }
    }

    /// What its parent says of it.
    pub fn runs(&self) -> Runs {
        let Page::Leaf(leaf) = self else { return Runs([self.span()].into()) };
        let extents = leaf.extents(&self.span());
        let runs = extents.chunk_by(|a, b| a.range.end == b.range.start);
        Runs(runs.map(|run| run[0].range.start..run[run.len() - 1].range.end).collect())
    }

    pub fn memory_bytes(&self) -> usize {
        match self {
            Page::Leaf(leaf) => leaf.memory_bytes(),
            Page::Branch(children) => children.iter().map(|it| size_of_val(it) + size_of_val(it.runs.ranges())).sum(),
        }
    }
}
