//! How much a round of write-back may take on, and whether it may go on, by the array's free room (D6).
//!
//! A thin volume takes room for each block while its segment still has one, and a round that fails can't give that
//! back. So, as in Dijkstra's banker's algorithm, a round takes a step only while all the rest of it would fit. However
//! many disks are written back at once, one of them can then finish, and that frees its segments for the others.
//!
//! The reserve is only lent. A compressed segment gives back less than its blocks take, so that *growth* must fit beside it.

use super::clean::sum_by_segment;
use crate::checkpoint::Segment;
use crate::error::{Error, Result};
use crate::extent::Extent;
use crate::file::FileId;
use crate::files::Files;
use crate::io::Io;
use crate::map::Map;
use crate::output::Output;
use blockpool_block::{BLOCK_BYTES, BlockAddr, FolderOp, FolderReply, Reserve, Set, Volume};

/// A step takes this fraction of the room that is left over, since other hosts take theirs at the same time.
const STEPS: u64 = 128;

/// What one op moves.
const LEAST_STEP_BLOCKS: u64 = 16;

pub(super) struct Budget {
    /// The segments that the round empties. None stands for all.
    pub only: Option<Set<FileId>>,
    need: Need,
    /// In blocks: what its segments take.
    given_back: u64,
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
    pub const UNLIMITED: Budget =
        Budget { only: None, need: Need::AtMost(0), given_back: 0, surplus: None, unasked: 0 };

    /// For the oldest segments whose live blocks take half of the free room, or else for the oldest one or all if that fits.
    /// Of `all` the disk's segments, the round can empty `segments`.
    pub async fn new<I: Io>(
        output: &Output<'_, I>,
        volume: &Volume,
        all: &[Segment],
        mut segments: Vec<&Segment>,
        map: &Map,
        entries: u64,
    ) -> Result<Budget> {
        let size = |segment: &Segment| segment.bytes.div_ceil(BLOCK_BYTES as u64);
        let all = all.iter().map(size).fold(0, u64::saturating_add);
        // A round that empties no segment can't be cut down. It needs a budget only if it might keep the reserve.
        if segments.is_empty() && (entries <= all || output.files.io.room_to_keep().await.is_none()) {
            return Ok(Budget::UNLIMITED);
        }
        let free = Free::ask(output.files).await;
        let budget = |only, need: Need, given_back| {
            let surplus = match free.filter(|_| need.blocks() > 0) {
                Some(free) if !free.takes(need.blocks(), given_back) => return Err(Error::Full),
                free => free.map(|free| free.blocks - need.blocks()),
            };
            Ok(Budget { only, need, given_back, surplus, unasked: 0 })
        };
        let Some(half) = free.map(Free::half).filter(|half| !half.takes(entries, all)) else {
            return budget(None, Need::AtMost(entries), all);
        };
        if segments.is_empty() {
            return budget(None, Need::Holes(holes(output.files, volume, map, |_| true).await?), all);
        }
        let live = sum_by_segment(output, map, |_| 1).await?;
        let (mut fitting, mut need, mut given_back) = (Set::default(), 0, 0u64);
        segments.sort_by_key(|segment| segment.born);
        for segment in &segments {
            let with_it = (need + live.get(&segment.file).unwrap_or(&0), given_back.saturating_add(size(segment)));
            if half.takes(with_it.0, with_it.1) {
                (need, given_back) = with_it;
                fitting.insert(segment.file);
            }
        }
        if !fitting.is_empty() {
            return budget(Some(fitting), Need::AtMost(need), given_back);
        }
        let oldest = segments[0];
        let of_oldest = holes(output.files, volume, map, |file| file == oldest.file).await?;
        match budget(Some(Set::from_iter([oldest.file])), Need::Holes(of_oldest), size(oldest)) {
            // The later segments may give back more than the oldest one's growth.
            Err(Error::Full) => budget(None, Need::Holes(holes(output.files, volume, map, |_| true).await?), all),
            budget => budget,
        }
    }

    /// The most blocks that the next group may have. It fails once others have taken half of what was left over, which
    /// leaves the other half for steps under way, and for whoever tries again first.
    pub async fn next_step(&mut self, files: Files<'_, impl Io>) -> Result<usize> {
        let Some(surplus) = self.surplus.filter(|_| self.need.blocks() > 0) else { return Ok(usize::MAX) };
        let step = LEAST_STEP_BLOCKS.max(surplus / STEPS);
        if self.unasked >= step {
            self.unasked = 0;
            let need = self.need.blocks();
            let is_enough = |free: Free| free.blocks >= need + surplus / 2 && free.takes(need, self.given_back);
            if !Free::ask(files).await.is_none_or(is_enough) {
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

#[derive(Clone, Copy)]
struct Free {
    blocks: u64,
    /// Those of them that needn't be given back.
    to_keep: u64,
}

impl Free {
    async fn ask(files: Files<'_, impl Io>) -> Option<Free> {
        let Ok(FolderReply::Room(room)) = files.io.folder(FolderOp::Room, files.purpose).await else { return None };
        let bytes = room.usable_bytes();
        let to_keep = if bytes < 2 * Reserve::SCARCE_BYTES { files.io.room_to_keep().await } else { None };
        Some(Free { blocks: bytes / BLOCK_BYTES as u64, to_keep: to_keep.unwrap_or(bytes) / BLOCK_BYTES as u64 })
    }

    fn half(self) -> Free {
        Free { blocks: self.blocks / 2, to_keep: self.to_keep / 2 }
    }

    fn takes(self, need: u64, given_back: u64) -> bool {
        need <= self.blocks && need.saturating_sub(given_back) <= self.to_keep
    }
}

/// These segments' live blocks for which the volume is known to have no room yet. A LUN or a thick file has none.
async fn holes(
    files: Files<'_, impl Io>,
    volume: &Volume,
    map: &Map,
    is_meant: impl Fn(FileId) -> bool,
) -> Result<Set<BlockAddr>> {
    let (mut holes, mut scan) = (Set::default(), map.scan(0..BlockAddr::MAX));
    let (mut hole_end, mut known_end) = (0, 0);
    while let Some(extents) = scan.next_written(files).await? {
        let own = extents.iter().filter(|extent| extent.content.slot().is_some_and(|slot| is_meant(slot.file)));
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
