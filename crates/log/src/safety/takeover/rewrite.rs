//! Writes a chain's last batch again, as it is, if no mark shows that its flush has succeeded (R17).
//!
//! After a failed flush, a cache may keep the blocks readable for a while, never write them, and let the next flush
//! succeed. Leaving such a batch out would be wrong too: it may have been logged, and be half applied.

use crate::interface::io::{Caller, DestageOp, Io, OpKind, Work};
use crate::policy::backpressure::memory::Memory;
use crate::policy::backpressure::usage::{Charge, LogSize};
use crate::safety::destage::session::Session;
use blockpool_block::{ArrayOp, ArrayReply, ArrayResult, Block, BlockRange, DiskId, Map, SessionId, Volume};

const PIECE_BLOCKS: u64 = 16;

/// One try, through one session. If any request fails, all has to be done again.
pub(super) struct Rewrite {
    disk: DiskId,
    volume: Volume,
    session: SessionId,
    /// The next is last.
    unread: Vec<BlockRange>,
    unwritten: Vec<(BlockRange, Vec<Block>)>,
    /// By tag.
    calls: Map<u64, (OpKind, BlockRange)>,
    /// For the pieces from their read until their write has ended.
    charge: Charge,
    is_flushed: bool,
    has_failed: bool,
}

pub(super) fn size_of_read(range: &BlockRange) -> LogSize {
    LogSize { entries: 1, blocks: (range.end - range.start) as usize }
}

impl Rewrite {
    /// The owner must have been confirmed for the session (R12), and have no write to the redo log that may land (R6).
    pub fn new(memory: &Memory, disk: DiskId, volume: Volume, session: SessionId, ranges: &[BlockRange]) -> Rewrite {
        let pieces = |range: &BlockRange| {
            let end = range.end;
            range.clone().step_by(PIECE_BLOCKS as usize).map(move |start| start..end.min(start + PIECE_BLOCKS))
        };
        let mut unread: Vec<_> = ranges.iter().flat_map(pieces).collect();
        unread.reverse();
        let (unwritten, calls, is_flushed, has_failed) = Default::default();
        let charge = memory.chain_reads_usage().charge();
        Rewrite { disk, volume, session, unread, unwritten, calls, charge, is_flushed, has_failed }
    }

    /// Once it has ended: whether all that it has read is durable.
    pub fn step(&mut self, io: &mut Io, memory: &Memory, own: &mut Session) -> Option<bool> {
        if self.is_flushed || self.has_failed || own.usable() != Some(self.session) {
            return Some(self.is_flushed);
        }
        let (session, volume) = (self.session, self.volume.clone());
        for (range, blocks) in std::mem::take(&mut self.unwritten) {
            own.write_sent(self.disk, volume.id);
            let write = ArrayOp::Write { session, volume: volume.clone(), start: range.start, blocks };
            self.call(io, OpKind::Write, range, write);
        }
        while (self.calls.is_empty() || memory.has_room_for_chain_read())
            && let Some(range) = self.unread.pop()
        {
            self.charge.add(size_of_read(&range));
            self.call(io, OpKind::Read, range.clone(), ArrayOp::Read { volume: volume.clone(), range });
        }
        if self.calls.is_empty() {
            self.call(io, OpKind::Flush, 0..0, ArrayOp::Flush { session, volume });
        }
        None
    }

    /// As a request of destage, so that the session learns how it has ended even if the takeover is over by then.
    fn call(&mut self, io: &mut Io, kind: OpKind, range: BlockRange, op: ArrayOp) {
        let (disk, session, volume) = (self.disk, self.session, self.volume.id);
        let call = DestageOp { disk, work: Work::Logging, session, volume, kind, entries: 0, paced_at: None };
        self.calls.insert(io.array(Caller::Destage(call), op), (kind, range));
    }

    pub fn handle_array(&mut self, tag: u64, result: &ArrayResult) {
        let Some((kind, range)) = self.calls.remove(&tag) else { return };
        match (kind, result) {
            (OpKind::Read, Ok(ArrayReply::Blocks(blocks))) if blocks.len() == range.clone().count() => {
                self.unwritten.push((range, blocks.clone()));
            }
            (OpKind::Write, Ok(_)) => self.charge.remove(size_of_read(&range)),
            (OpKind::Flush, Ok(_)) => self.is_flushed = true,
            _ => self.has_failed = true,
        }
    }
}
