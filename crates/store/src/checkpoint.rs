//! What a checkpoint holds: all that is known of the disk, apart from the pages of its map.

use crate::description::Description;
use crate::extent::Extent;
use crate::file::FileId;
use crate::map::Layer;
use crate::position::Position;
use blockpool_block::BLOCK_BYTES;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub description: Description,
    /// Oldest first.
    pub layers: Vec<Arc<Layer>>,
    /// Every segment that holds a live block, and others until the cleaner finds that they don't.
    pub segments: Vec<Segment>,
    /// The bytes of all batches so far. It is the cleaner's clock, and shows whether the disk has been written.
    pub logged_bytes: u64,
    /// What the cleaner's last round has allowed the segments to take, apart from the slack (D6).
    pub allowed_bytes: u64,
    /// At most so much of what it found live has been discarded since, and not replaced.
    pub freed_bytes: u64,
    /// What shows a home volume that has lost writes (D13). `upkeep/samples.rs` says what the entries mean.
    pub home_samples: Vec<u64>,
    /// The home volume has all writes up to here, or later versions of their blocks.
    pub written_back: Option<Position>,
    pub unfinished_pass: Option<Pass>,
}

/// The write-back of one checkpoint. It may take many rounds and owners, and ends however much is written meanwhile.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Pass {
    pub goal: Position,
    /// So many of the oldest layers hold the writes up to there. No later one is merged with them.
    pub layers: usize,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub file: FileId,
    pub bytes: u64,
    /// `logged_bytes` when a guest wrote its newest block.
    pub born: u64,
}

/// What the next checkpoint must know of a batch, apart from its extents.
#[derive(Clone, Copy)]
pub(crate) struct Logged {
    position: Position,
    pub entries: usize,
    zeroed_blocks: u64,
    has_blocks: bool,
}

impl Logged {
    pub fn new(position: Position, extents: &[Extent]) -> Logged {
        let zeros = || extents.iter().filter(|extent| extent.content.is_zeros());
        let (entries, zeroed_blocks) = (extents.len(), zeros().map(Extent::blocks).sum());
        Logged { position, entries, zeroed_blocks, has_blocks: zeros().count() < entries }
    }

    pub fn bytes(&self) -> u64 {
        self.position.length()
    }

    pub fn zeroed_bytes(&self) -> u64 {
        self.zeroed_blocks.saturating_mul(BLOCK_BYTES as u64)
    }
}

impl Checkpoint {
    pub fn empty(description: Description) -> Checkpoint {
        Checkpoint {
            description,
            layers: Vec::new(),
            segments: Vec::new(),
            logged_bytes: 0,
            allowed_bytes: 0,
            freed_bytes: 0,
            home_samples: Vec::new(),
            written_back: None,
            unfinished_pass: None,
        }
    }

    pub fn is_sane(&self) -> bool {
        self.layers.iter().all(|layer| layer.is_sane()) && self.layers_in_pass() <= self.layers.len()
    }

    pub fn layers_in_pass(&self) -> usize {
        self.unfinished_pass.map_or(0, |pass| pass.layers)
    }

    /// Notes the space that a batch has taken, and what its trims may have freed.
    pub fn add_batch(&mut self, batch @ Logged { position, has_blocks, .. }: Logged) {
        self.logged_bytes = self.logged_bytes.saturating_add(batch.bytes());
        self.freed_bytes = self.freed_bytes.saturating_add(batch.zeroed_bytes());
        if has_blocks {
            let file = FileId::of(position);
            self.segments.retain(|segment| segment.file != file);
            self.segments.push(Segment { file, bytes: position.bytes().end, born: self.logged_bytes });
        }
    }

    /// Makes the cleaner look again.
    pub fn may_have_freed_anything(&mut self) {
        self.freed_bytes =
            self.segments.iter().map(|segment| segment.bytes).fold(self.freed_bytes, u64::saturating_add);
    }

    /// What it needs for its own blocks, and not for its snapshots'.
    pub fn files(&self) -> impl Iterator<Item = FileId> {
        let maps = self.layers.iter().flat_map(|layer| layer.file.map_copies());
        maps.chain(self.segments.iter().map(|segment| segment.file))
    }
}

/// Given the entries of each layer, the oldest that should be merged with all above it: a layer is due once those have
/// half its size, so each entry is rewritten about once for each tripling of the map.
pub(crate) fn merge_from(entries: &[u64], most_entries: u64) -> Option<usize> {
    let (mut from, mut above) = (None, 0u64);
    for (index, &own) in entries.iter().enumerate().rev() {
        if above > 0 && above >= own / 2 && above.saturating_add(own) <= most_entries {
            from = Some(index);
        }
        above = above.saturating_add(own);
    }
    from
}
