//! The volumes on the array. They never fail and never lose a write: the trials are for that.

use super::blocks::Packed;
use blockpool_block::{
    ArrayError, ArrayOp, ArrayReply, ArrayResult, Block, BlockAddr, BlockRange, Map, SessionId, Set, Volume, VolumeId,
};
use blockpool_workload::content::Image;

/// Makes the blocks that have not been written.
pub type Base = Box<dyn Fn(BlockAddr) -> Block>;

#[derive(Clone, Copy, Debug)]
pub enum Role {
    Image(Image),
    Index,
    Trace,
    Disk { desktop: usize },
}

struct Stored {
    role: Role,
    /// None for zeros.
    base: Option<Base>,
    written: Map<BlockAddr, Packed>,
}

#[derive(Default)]
pub struct Volumes {
    stored: Map<VolumeId, Stored>,
    sessions_opened: u64,
    fenced: Set<SessionId>,
    pub fences_fail: bool,
}

impl Volumes {
    pub fn create(&mut self, name: &str, size_bytes: u64, role: Role, base: Option<Base>) -> Volume {
        let volume = Volume::new(name, VolumeId(self.stored.len() as u64), size_bytes);
        self.add(&volume, role, base);
        volume
    }

    /// For a volume whose identity is fixed, or follows from another's.
    pub fn add(&mut self, volume: &Volume, role: Role, base: Option<Base>) {
        self.stored.insert(volume.id, Stored { role, base, written: Map::default() });
    }

    pub fn role(&self, volume: &Volume) -> Role {
        self.stored[&volume.id].role
    }

    pub fn read(&self, volume: &Volume, range: BlockRange) -> Vec<Block> {
        let Stored { base, written, .. } = &self.stored[&volume.id];
        let unwritten = |addr| base.as_ref().map_or(Block::ZERO, |base| base(addr));
        range.map(|addr| written.get(&addr).map_or_else(|| unwritten(addr), Packed::unpack)).collect()
    }

    pub fn write(&mut self, volume: &Volume, start: BlockAddr, blocks: impl IntoIterator<Item = Block>) {
        self.stored_mut(volume).written.extend((start..).zip(blocks.into_iter().map(Packed::new)));
    }

    pub fn written_addresses(&self, volume: &Volume) -> impl Iterator<Item = BlockAddr> {
        self.stored[&volume.id].written.keys().copied()
    }

    pub fn perform(&mut self, op: ArrayOp) -> ArrayResult {
        match op {
            ArrayOp::Write { session, .. } | ArrayOp::Discard { session, .. } | ArrayOp::Flush { session, .. }
                if self.fenced.contains(&session) =>
            {
                return Err(ArrayError::Fenced);
            }
            ArrayOp::Read { volume, range } => return Ok(ArrayReply::Blocks(self.read(&volume, range))),
            ArrayOp::Write { volume, start, blocks, .. } => self.write(&volume, start, blocks),
            ArrayOp::SaveTrace { image, start, blocks } => self.write(&Volume::boot_trace(image), start, blocks),
            ArrayOp::Discard { volume, range, .. } => match self.stored_mut(&volume) {
                Stored { base: None, written, .. } => written.retain(|addr, _| !range.contains(addr)),
                Stored { written, .. } => written.extend(range.map(|addr| (addr, Packed::new(Block::ZERO)))),
            },
            ArrayOp::OpenSession => {
                self.sessions_opened += 1;
                return Ok(ArrayReply::Session(SessionId(self.sessions_opened)));
            }
            ArrayOp::Fence { .. } if self.fences_fail => return Err(ArrayError::Silent),
            ArrayOp::Fence { session } => drop(self.fenced.insert(session)),
            ArrayOp::Flush { .. } | ArrayOp::Close { .. } | ArrayOp::FindData { .. } => {}
        }
        Ok(ArrayReply::Done)
    }

    fn stored_mut(&mut self, volume: &Volume) -> &mut Stored {
        self.stored.get_mut(&volume.id).expect("hosts know only the volumes that the model made")
    }
}
