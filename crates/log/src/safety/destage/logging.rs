//! Writes a disk's redo log, one pass at a time: a batch (R14), a note (R15) or both, and then a flush.

use super::extents::{DISCARD_BLOCKS, EXTENT_BLOCKS};
use super::pass::{Errand, Op, Pass, Retries};
use crate::interface::ids::Version;
use crate::interface::io::Io;
use crate::safety::contents::entries::Entries;
use crate::safety::redo::{Encoded, Note, Place, Point, Position, Ring};
use blockpool_block::{ArrayError, ArrayResult, Block, BlockRange, Pinned, Volume};

/// The array is given back the part of the ring that notes have passed, whenever that has grown to this share of it.
const DISCARD_SHARE: u64 = 64;
/// Or to this much, if the chain is empty and no batch is coming.
const DISCARD_AT_REST_BLOCKS: u64 = 256;

pub(super) struct Logger {
    volume: Volume,
    ring: Ring,
    /// The ring takes no space on the array from a lap ago up to here.
    discarded: Position,
    /// The array has refused a pass since the last batch was logged. Parts of it may have landed up to here.
    refused_up_to: Option<Position>,
    under_way: Option<UnderWay>,
    retries: Retries,
}

struct UnderWay {
    pass: Pass,
    batch: Option<Batch>,
    note: Option<Note>,
    /// If it has discards, what `discarded` will be.
    discards_up_to: Option<Position>,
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

/// Whether a pass has cut the batch that it was offered.
#[derive(PartialEq, Eq)]
pub(super) enum Cutting {
    Done,
    PutOff,
}

impl Logger {
    pub fn new(volume: Volume, ring: Ring) -> Logger {
        // What a former owner has left undiscarded stays until the next lap.
        let discarded = ring.start().position;
        Logger { volume, ring, discarded, refused_up_to: None, under_way: None, retries: Retries::default() }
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

    /// Whether the array has refused a pass, and no batch has been logged since.
    pub fn lacks_space(&self) -> bool {
        self.refused_up_to.is_some()
    }

    /// Whether a pass would give the array space back.
    pub fn has_discards(&self) -> bool {
        self.discards(self.ring.tip().position).next().is_some()
    }

    /// Begins a pass with the batch, which must have room, the note, and any discards. While the array lacks space,
    /// whatever frees some goes first and alone, so that it can't fail along with the batch.
    pub fn begin_pass(&mut self, errand: Errand, mut cut: Option<Cut>, mut note: Option<Note>) -> Cutting {
        if self.lacks_space() {
            note = note.filter(|_| !self.has_discards());
            cut = cut.filter(|_| !self.has_discards() && note.is_none());
        }
        let mut ops = Vec::new();
        let batch = cut.map(|Cut { log, through, ends_batch }| {
            let changes = log.starting_at(0).map(|(range, _, block)| (range, &**block));
            let encoded = self.ring.encode(changes, through, ends_batch);
            ops = self.writes_of(&encoded);
            let blocks = log.starting_at(0).filter(|(.., block)| !block.is_zero()).map(|(.., block)| block.clone());
            Batch { through, end: encoded.end, entries: encoded.entries, blocks: blocks.collect() }
        });
        ops.extend(note.map(|note| Op::write(self.ring.next_note_address(), vec![note.encode()])));
        let tip = batch.as_ref().map_or(self.ring.tip(), |batch| batch.end).position;
        let discards = Vec::from_iter(self.discards(tip));
        let discards_up_to = (!discards.is_empty()).then(|| self.ring.start().position);
        ops.extend(discards.into_iter().map(Op::discard));
        if let Some(note) = note.filter(|_| planted!(DiscardBeforeNote) && batch.is_none()) {
            let start = self.ring.start().position;
            let freed = self.ring.layout().addresses(start..start + self.ring.blocks_freed_by(&note));
            ops.extend(freed.map(Op::discard));
        }
        let cutting = if batch.is_some() { Cutting::Done } else { Cutting::PutOff };
        let pass = Pass::new(errand, self.volume.clone(), ops);
        self.under_way = Some(UnderWay { pass, batch, note, discards_up_to, erases_tail: false });
        cutting
    }

    /// Makes sure that what follows the chain can never count.
    pub fn begin_erasing_tail(&mut self, errand: Errand) {
        let erase = Op::write(self.ring.layout().address(self.ring.end().position), vec![Block::ZERO]);
        let pass = Pass::new(errand, self.volume.clone(), vec![erase]);
        self.under_way = Some(UnderWay { pass, batch: None, note: None, discards_up_to: None, erases_tail: true });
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

    /// What the array can have back if the ring is written up to `tip`: what lies before the durable note's start,
    /// unless the next lap has come to it, and what has landed of a batch that was refused.
    fn discards(&self, tip: Position) -> impl Iterator<Item = BlockRange> + use<> {
        let (layout, start) = (self.ring.layout(), self.ring.start().position);
        let refused = tip..self.refused_up_to.unwrap_or(tip).max(tip);
        let from = self.discarded.max(refused.end.saturating_sub(layout.ring_blocks())).min(start);
        let share = (layout.ring_blocks() / DISCARD_SHARE).max(EXTENT_BLOCKS);
        let is_at_rest = start == tip;
        let least = match (self.lacks_space(), is_at_rest) {
            (true, _) => 1,
            (false, true) => share.min(DISCARD_AT_REST_BLOCKS),
            (false, false) => share,
        };
        let passed = if start - from >= least { from..start } else { start..start };
        layout.addresses(passed).chain(layout.addresses(refused)).flat_map(|range| pieces(range, DISCARD_BLOCKS))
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
            let batch = self.under_way.take()?.batch;
            if matches!(error, ArrayError::Refused(_)) {
                let end = batch.map_or(self.ring.tip(), |batch| batch.end).position;
                self.refused_up_to = self.refused_up_to.max(Some(end));
            }
            return None;
        }
        let UnderWay { batch, note, discards_up_to, erases_tail, .. } =
            self.under_way.take_if(|under_way| under_way.pass.advance(io))?;
        if erases_tail {
            self.ring.tail_erased();
        }
        if let Some(position) = discards_up_to {
            self.discarded = position;
            self.refused_up_to = self.refused_up_to.map(|_| self.ring.tip().position);
        }
        note.into_iter().for_each(|note| self.ring.note_flushed(note));
        if let Some(batch) = &batch {
            self.ring.extend_to(batch.end);
            self.refused_up_to = None;
        }
        // Making space is no success yet, or a batch that can't fit would be tried again and again without a pause.
        if !self.lacks_space() {
            self.retries.succeeded();
        }
        batch
    }
}

fn pieces(range: BlockRange, most_blocks: u64) -> impl Iterator<Item = BlockRange> {
    range.clone().step_by(most_blocks as usize).map(move |start| start..range.end.min(start + most_blocks))
}
