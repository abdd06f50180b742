//! How much a round of write-back may take on, and whether it may go on, by the array's free room (D6).
//!
//! A thin volume takes room for each block while its segment still has one, and a round that fails can't give that
//! back. So, as in Dijkstra's banker's algorithm, a round takes a step only while all the rest of it would fit. However
//! many disks are written back at once, one of them can then finish, and that frees its segments for the others.

use super::clean::sum_by_segment;
use crate::checkpoint::Segment;
use crate::error::{Error, Result};
use crate::extent::Extent;
use crate::file::FileId;
use crate::files::Files;
use crate::io::Io;
use crate::map::Map;
use crate::output::Output;
use blockpool_block::{BLOCK_BYTES, BlockAddr, FolderOp, FolderReply, Set, Volume};

/// A step takes this fraction of the room that is left over, since other hosts take theirs at the same time.
const STEPS: u64 = 128;

/// What one op moves.
const LEAST_STEP_BLOCKS: u64 = 16;

pub(super) struct Budget {
    /// The segments that the round empties. None stands for all.
    pub only: Option<Set<FileId>>,
    need: Need,
    /// In blocks: what was left over when the round began. None if the round has no limit.
    surplus: Option<u64>,
    /// The blocks that have taken room since the array was asked.
    unasked: u64,
}

/// The round's blocks that have yet to take room in the volume.
enum Need {
    AtMost(u64),
    Holes(Set<BlockAddr>),
}

impl Need {
    fn blocks(&self) -> u64 {
        match self {
            Need::AtMost(blocks) => *blocks,
            Need::Holes(holes) => holes.len() as u64,
        }
    }
}

impl Budget {
    /// For the oldest segments whose live blocks take half of the free room, or else for the oldest one if that fits.
    pub async fn new<I: Io>(
        output: &Output<'_, I>,
        volume: &Volume,
        mut segments: Vec<&Segment>,
        map: &Map,
        entries: u64,
    ) -> Result<Budget> {
        let budget = |only, need: Need, free: Option<u64>| {
            let free = free.filter(|_| need.blocks() > 0);
            let surplus = free.map(|free| free.checked_sub(need.blocks()).ok_or(Error::Full)).transpose()?;
            Ok(Budget { only, need, surplus, unasked: 0 })
        };
        let free = if segments.is_empty() { None } else { free_blocks(output.files).await };
        let Some(half) = free.map(|free| free / 2).filter(|half| entries > *half) else {
            return budget(None, Need::AtMost(entries), free);
        };
        let (live, mut left) = (sum_by_segment(output, map, |_| 1).await?, half);
        segments.sort_by_key(|segment| segment.born);
        let mut fits = |file: &FileId| left.checked_sub(*live.get(file).unwrap_or(&0)).map(|rest| left = rest);
        let fitting = Set::from_iter(segments.iter().map(|segment| segment.file).filter(|it| fits(it).is_some()));
        if !fitting.is_empty() {
            return budget(Some(fitting), Need::AtMost(half - left), free);
        }
        let oldest = segments[0].file;
        budget(Some(Set::from_iter([oldest])), Need::Holes(holes(output.files, volume, map, oldest).await?), free)
    }

    /// The most blocks that the next group may have. It fails once others have taken half of what was left over, which
    /// leaves the other half for steps under way, and for whoever tries again first.
    pub async fn next_step(&mut self, files: Files<'_, impl Io>) -> Result<usize> {
        let Some(surplus) = self.surplus.filter(|_| self.need.blocks() > 0) else { return Ok(usize::MAX) };
        let step = LEAST_STEP_BLOCKS.max(surplus / STEPS);
        if self.unasked >= step {
            self.unasked = 0;
            if free_blocks(files).await.is_some_and(|free| free < self.need.blocks() + surplus / 2) {
                return Err(Error::Full);
            }
        }
        Ok(usize::try_from(step - self.unasked).unwrap_or(usize::MAX))
    }

    pub fn spend(&mut self, group: &[Extent]) {
        let before = self.need.blocks();
        for extent in group.iter().filter(|extent| extent.content.slot().is_some()) {
            match &mut self.need {
                Need::AtMost(blocks) => *blocks = blocks.saturating_sub(1),
                Need::Holes(holes) => _ = holes.remove(&extent.range.start),
            }
        }
        self.unasked += before - self.need.blocks();
    }
}

async fn free_blocks(files: Files<'_, impl Io>) -> Option<u64> {
    let Ok(FolderReply::Room(room)) = files.io.folder(FolderOp::Room, files.purpose).await else { return None };
    Some(room.usable_bytes() / BLOCK_BYTES as u64)
}

/// The segment's live blocks for which the volume is known to have no room yet. A LUN or a thick file has none.
async fn holes(files: Files<'_, impl Io>, volume: &Volume, map: &Map, segment: FileId) -> Result<Set<BlockAddr>> {
    let (mut holes, mut scan) = (Set::default(), map.scan(0..BlockAddr::MAX));
    let (mut hole_end, mut known_end) = (0, 0);
    while let Some(extents) = scan.next_written(files).await? {
        let own = extents.iter().filter(|extent| extent.content.slot().is_some_and(|slot| slot.file == segment));
        for address in own.map(|extent| extent.range.start) {
            if address >= known_end {
                hole_end = files.io.end_of_hole(volume, address).await;
                // The array doesn't say where data ends, and asking for each block would cost more than writing it.
                known_end = hole_end.saturating_add(LEAST_STEP_BLOCKS);
            }
            holes.extend((address < hole_end).then_some(address));
        }
    }
    Ok(holes)
}
