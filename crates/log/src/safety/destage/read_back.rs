//! Finds a rollback in the middle of direct writes, while they can still be written again (R34).
//!
//! Such a rollback takes the earliest write and spares the last, so neither the copy nor the file that it has displaced
//! has them all. A block of the earliest write is therefore read beside their flush.

use super::read_failures::blocks_of;
use crate::interface::io::{Caller, Io};
use crate::safety::redo::Witness;
use blockpool_block::{ArrayOp, ArrayResult, Block, BlockAddr, DiskId, Map, Volume};

pub(crate) enum ReadBack {
    /// No write of data has ended yet. Has a block of each that is under way, by tag.
    Choosing(Map<u64, Witness>),
    Chosen(Witness),
    Reading(u64, Witness),
    Found,
    /// This counts only once the flush has succeeded, since an array that restarts may drop what is not flushed.
    Missing(Witness),
    Unreadable,
}

impl ReadBack {
    /// Zeros would say little, since an old copy is likely to have them too.
    pub(super) fn candidate(&self, start: BlockAddr, blocks: &[Block]) -> Option<Witness> {
        let ReadBack::Choosing(_) = self else { return None };
        let (addr, block) = (start..).zip(blocks).find(|(_, block)| !block.is_zero())?;
        Some(Witness::new(addr, block.fingerprint()))
    }

    pub(super) fn sent(&mut self, tag: u64, candidate: Option<Witness>) {
        if let ReadBack::Choosing(candidates) = self {
            candidates.extend(candidate.map(|witness| (tag, witness)));
        }
    }

    pub(super) fn answered(&mut self, tag: u64) {
        if let ReadBack::Choosing(candidates) = self
            && let Some(witness) = candidates.get(&tag)
        {
            *self = ReadBack::Chosen(*witness);
        }
    }

    pub(super) fn begin(&mut self, io: &mut Io, disk: DiskId, volume: &Volume) {
        if let ReadBack::Chosen(witness) = *self {
            let read = ArrayOp::Read { volume: volume.clone(), range: witness.addr..witness.addr + 1 };
            *self = ReadBack::Reading(io.array(Caller::Continuity(disk), read), witness);
        }
    }

    pub fn handle_array(&mut self, tag: u64, result: &ArrayResult) {
        if let ReadBack::Reading(awaited, witness) = *self
            && awaited == tag
        {
            *self = match blocks_of(result).first() {
                Some(block) if witness.is_shown_by(block) => ReadBack::Found,
                Some(_) => ReadBack::Missing(witness),
                None => ReadBack::Unreadable,
            };
        }
    }
}
