//! Writes a disk's redo log, one pass at a time: a batch (R14), a note (R15) or both, and then a flush.

use super::extents::{DISCARD_BLOCKS, EXTENT_BLOCKS};
use super::pass::{Errand, Op, Pass, Retries};
use crate::interface::ids::Version;
use crate::interface::io::Io;
use crate::safety::contents::entries::Entries;
use crate::safety::redo::{Encoded, Note, Place, Point, Position, Ring};
use blockpool_block::{ArrayResult, Block, BlockRange, Pinned, Volume};

/// The array is given back the part of the ring that notes have passed, whenever that has grown to this share of it.
const DISCARD_SHARE: u64 = 64;

pub(super) struct Logger {
    volume: Volume,
    ring: Ring,
    /// The ring takes no space on the array from a lap ago up to here.
    discarded: Position,
    under_way: Option<UnderWay>,
    retries: Retries,
}

struct UnderWay {
    pass: Pass,
    batch: Option<Batch>,
    note: Option<Note>,
    erases_tail: bool,
}

pub(super) struct Batch {
    pub through: Version,
    end: Point,
    pub entries: Vec<(BlockRange, Place)>,
    /// They count as the log's memory even if the guest writes them again meanwhile.
    pub blocks: Vec<Pinned>,
}

/// What a batch is cut from: all that is committed, and not logged.
pub(super) struct Cut<'a> {
    pub log: &'a Entries,
    pub through: Version,
    /// False for a slice that more will follow (R17).
    pub ends_batch: bool,
}

impl Logger {
    pub fn new(volume: Volume, ring: Ring) -> Logger {
        // A former owner may have left up to a share undiscarded.
        let discarded = ring.start().position.saturating_sub(ring.layout().ring_blocks() / DISCARD_SHARE);
        Logger { volume, ring, discarded, under_way: None, retries: Retries::default() }
    }

    pub fn volume(&self) -> &Volume {
        &self.volume
    }

    pub fn ring(&self) -> &Ring {
        &self.ring
    }

    pub fn retries(&self) -> &Retries {
        &self.retries
    }

    pub fn pass(&self) -> Option<&Pass> {
        self.under_way.as_ref().map(|under_way| &under_way.pass)
    }

    pub fn pass_mut(&mut self) -> Option<&mut Pass> {
        self.under_way.as_mut().map(|under_way| &mut under_way.pass)
    }

    /// Nothing that it has written counts, and the next pass writes the same places again.
    pub fn abandon_pass(&mut self) {
        self.under_way = None;
    }

    pub fn has_room_for(&self, log: &Entries) -> bool {
        self.ring.layout().batch_blocks(log.size().entries as u64) <= self.ring.free_blocks()
    }

    /// A note that starts the chain later, if the applied mark allows one.
    pub fn next_note(&self, applied: Version) -> Option<Note> {
        Some(self.ring.next_note(applied)).filter(|note| self.ring.blocks_freed_by(note) > 0)
    }

    /// There must be room for the batch, and a batch or a note.
    pub fn begin_pass(&mut self, errand: Errand, cut: Option<Cut>, note: Option<Note>) {
        let mut ops = Vec::new();
        let batch = cut.map(|Cut { log, through, ends_batch }| {
            let changes = log.starting_at(0).map(|(range, _, block)| (range, &**block));
            let encoded = self.ring.encode(changes, through, ends_batch);
            ops = self.writes_of(&encoded);
            let blocks = log.starting_at(0).filter(|(.., block)| !block.is_zero()).map(|(.., block)| block.clone());
            Batch { through, end: encoded.end, entries: encoded.entries, blocks: blocks.collect() }
        });
        ops.extend(note.map(|note| Op::write(self.ring.next_note_address(), vec![note.encode()])));
        ops.extend(self.discard_passed(batch.as_ref().map(|batch| batch.end.position)));
        if let Some(note) = note.filter(|_| planted!(DiscardBeforeNote) && batch.is_none()) {
            let start = self.ring.start().position;
            let freed = self.ring.layout().addresses(start..start + self.ring.blocks_freed_by(&note));
            ops.extend(freed.map(Op::discard));
        }
        let pass = Pass::new(errand, self.volume.clone(), ops);
        self.under_way = Some(UnderWay { pass, batch, note, erases_tail: false });
    }

    /// Makes sure that what follows the chain can never count.
    pub fn begin_erasing_tail(&mut self, errand: Errand) {
        let erase = Op::write(self.ring.layout().address(self.ring.end().position), vec![Block::ZERO]);
        let pass = Pass::new(errand, self.volume.clone(), vec![erase]);
        self.under_way = Some(UnderWay { pass, batch: None, note: None, erases_tail: true });
    }

    fn writes_of(&self, encoded: &Encoded) -> Vec<Op> {
        assert!(encoded.blocks.len() as u64 <= self.ring.free_blocks(), "a batch would overwrite the chain");
        let mut blocks = encoded.blocks.iter().cloned();
        let ranges = self.ring.layout().addresses(encoded.start..encoded.end.position);
        let write = |range: BlockRange| {
            let length = range.clone().count();
            Op::write(range.start, blocks.by_ref().take(length).collect()).for_entries(length)
        };
        ranges.flat_map(|range| pieces(range, EXTENT_BLOCKS)).map(write).collect()
    }

    /// Discards what lies before the durable note's start, unless the next lap has come to it. That lap ends at
    /// `batch_end`, or else where the ring's last part does.
    fn discard_passed(&mut self, batch_end: Option<Position>) -> Vec<Op> {
        let (layout, start) = (self.ring.layout(), self.ring.start().position);
        let reused = batch_end.unwrap_or(self.ring.tip().position).saturating_sub(layout.ring_blocks());
        let from = self.discarded.max(reused);
        if start.saturating_sub(from) < (layout.ring_blocks() / DISCARD_SHARE).max(EXTENT_BLOCKS) {
            return Vec::new();
        }
        self.discarded = start;
        layout.addresses(from..start).flat_map(|range| pieces(range, DISCARD_BLOCKS)).map(Op::discard).collect()
    }

    /// Gives the batch once it is logged.
    pub fn handle_array(&mut self, io: &mut Io, tag: u64, result: &ArrayResult) -> Option<Batch> {
        let pass = self.pass_mut()?;
        pass.answered(io.now(), tag)?;
        let mut error = result.as_ref().err();
        if planted!(FailedWriteCounts) {
            error = None;
        }
        if let Some(error) = error {
            self.retries.failed(io.now(), &self.volume, error);
            self.abandon_pass();
            return None;
        }
        let UnderWay { batch, note, erases_tail, .. } =
            self.under_way.take_if(|under_way| under_way.pass.advance(io))?;
        self.retries.succeeded();
        if erases_tail {
            self.ring.tail_erased();
        }
        note.into_iter().for_each(|note| self.ring.note_flushed(note));
        batch.inspect(|batch| self.ring.extend_to(batch.end))
    }
}

fn pieces(range: BlockRange, most_blocks: u64) -> impl Iterator<Item = BlockRange> {
    range.clone().step_by(most_blocks as usize).map(move |start| start..range.end.min(start + most_blocks))
}
