//! Gathers the blocks of reads from wherever each one is: the image, the log, the pool or the disk's volume.

use crate::interface::io::{Caller, Io};
use crate::interface::output::Output;
use crate::policy::read_widening::{ReadWidening, Span};
use crate::safety::contents::disk_contents::{DiskContents, Location};
use crate::safety::metadata::record::Record;
use crate::safety::requests::read::{Read, Reader};
use blockpool_block::{ArrayOp, ArrayReply, ArrayResult, Block, BlockAddr, BlockRange, Map, Time};

#[derive(Default)]
pub(crate) struct Reads {
    /// By the read's number.
    open: Map<u64, Open>,
    /// By tag.
    in_pool: Map<u64, PoolPart>,
    in_array: Vec<ArrayPart>,
    widening: ReadWidening,
}

struct Open {
    read: Read,
    blocks: Vec<Block>,
    /// How many requests to the pool and the array it waits for.
    parts: usize,
    failed: bool,
    began: Time,
}

struct PoolPart {
    read: u64,
    wanted: Wanted,
}

enum Wanted {
    Image(BlockRange),
    Mapped(Vec<BlockAddr>),
}

struct ArrayPart {
    tag: u64,
    read: u64,
    span: Span,
    /// Whether each block has been in the log at any time since this request was sent. If so, what the array returns
    /// may be out of date, and must not enter the map (R11).
    was_written: Vec<bool>,
}

/// A read that waits for no more blocks.
pub(crate) struct Gathered {
    pub number: u64,
    pub read: Read,
    /// None if some could not be read.
    pub blocks: Option<Vec<Block>>,
    pub began: Time,
}

impl Open {
    fn set(&mut self, addr: BlockAddr, block: Block) {
        self.blocks[(addr - self.read.range.start) as usize] = block;
    }
}

impl Reads {
    /// Returns a number for the read, and the read itself if the log had all its blocks.
    pub fn begin(
        &mut self,
        io: &mut Io,
        contents: &mut DiskContents,
        record: &Record,
        read: Read,
    ) -> (u64, Option<Gathered>) {
        let (number, disk, range) = (io.serial(), record.id, read.range.clone());
        let blocks = vec![Block::ZERO; range.clone().count()];
        let mut open = Open { blocks, read, parts: 0, failed: false, began: io.now() };
        let (mut mapped, mut fingerprints, mut image_runs, mut volume_runs) = (vec![], vec![], vec![], vec![]);
        for addr in range {
            match contents.locate(addr) {
                Location::Image(_) => extend_runs(&mut image_runs, addr),
                Location::Log(block) => {
                    io.stats_mut().blocks_from_log += 1;
                    open.set(addr, block.clone());
                }
                Location::Mapped(fingerprint) => {
                    mapped.push(addr);
                    fingerprints.push(fingerprint);
                }
                Location::Volume => extend_runs(&mut volume_runs, addr),
            }
        }
        let spans = self.widening.cover(volume_runs, record.blocks());
        open.parts = usize::from(!mapped.is_empty()) + image_runs.len() + spans.len();
        if !mapped.is_empty() {
            let tag = io.call(Caller::Read(disk), |tag| Output::Fetch { tag, fingerprints });
            self.in_pool.insert(tag, PoolPart { read: number, wanted: Wanted::Mapped(mapped) });
        }
        for (range, origin) in image_runs.into_iter().filter_map(|range| Some((range, record.origin.as_ref()?))) {
            let (image, wanted) = (origin.image.clone(), Wanted::Image(range.clone()));
            let tag = io.call(Caller::Read(disk), |tag| Output::ReadImage { tag, disk, image, range });
            self.in_pool.insert(tag, PoolPart { read: number, wanted });
        }
        spans.into_iter().for_each(|span| self.read_volume(io, contents, record, number, span));
        (number, self.finish_if_whole(number, open))
    }

    fn read_volume(&mut self, io: &mut Io, contents: &DiskContents, record: &Record, read: u64, span: Span) {
        let op = ArrayOp::Read { volume: record.volume.clone(), range: span.range.clone() };
        let was_written = span.range.clone().map(|addr| contents.log().get(addr).is_some()).collect();
        self.in_array.push(ArrayPart { tag: io.array(Caller::Read(record.id), op), read, span, was_written });
    }

    /// Call for each block that is committed.
    pub fn note_write(&mut self, addr: BlockAddr) {
        for part in self.in_array.iter_mut().filter(|part| part.span.range.contains(&addr)) {
            part.was_written[(addr - part.span.range.start) as usize] = true;
        }
    }

    /// The pool's answer. What it lacks is read from the disk's volume, which was up to date when the read began.
    pub fn handle_found(
        &mut self,
        io: &mut Io,
        contents: &DiskContents,
        record: &Record,
        tag: u64,
        found: Vec<Option<Block>>,
    ) -> Option<Gathered> {
        let PoolPart { read, wanted } = self.in_pool.remove(&tag)?;
        let mut open = self.open.remove(&read)?;
        let (mut found, mut missed) = (found.into_iter(), Vec::new());
        let take = |addr| match found.next().flatten() {
            Some(block) => open.set(addr, block),
            None => extend_runs(&mut missed, addr),
        };
        let is_mapped = matches!(wanted, Wanted::Mapped(_));
        match wanted {
            Wanted::Image(range) => range.for_each(take),
            Wanted::Mapped(addrs) => addrs.into_iter().for_each(take),
        }
        if is_mapped && missed.is_empty() {
            self.widening.hit();
        }
        let spans = self.widening.cover(missed, record.blocks());
        open.parts = open.parts + spans.len() - 1;
        spans.into_iter().for_each(|span| self.read_volume(io, contents, record, read, span));
        self.finish_if_whole(read, open)
    }

    pub fn handle_array(
        &mut self,
        io: &mut Io,
        contents: &mut DiskContents,
        record: &Record,
        tag: u64,
        result: ArrayResult,
    ) -> Option<Gathered> {
        let index = self.in_array.iter().position(|part| part.tag == tag)?;
        let ArrayPart { read, span, mut was_written, .. } = self.in_array.swap_remove(index);
        if planted!(StaleReadEntersMap) {
            was_written.fill(false);
        }
        let mut open = self.open.remove(&read)?;
        let was_widened = span.wanted.first() != Some(&span.range);
        match result {
            Ok(ArrayReply::Blocks(blocks)) if blocks.len() == was_written.len() => {
                for addr in span.wanted.into_iter().flatten() {
                    io.stats_mut().blocks_from_array += 1;
                    open.set(addr, blocks[(addr - span.range.start) as usize].clone());
                }
                let mut learned = Vec::new();
                for ((addr, block), was_written) in span.range.zip(blocks).zip(was_written) {
                    if !was_written && contents.image_of(addr).is_none() {
                        contents.learn(addr, block.fingerprint());
                        learned.push(block);
                    }
                }
                io.output(Output::Keep(learned));
            }
            // The bad block may be one that nobody asked for.
            _ if was_widened => {
                open.parts += span.wanted.len();
                span.wanted.into_iter().for_each(|run| self.read_volume(io, contents, record, read, Span::exact(run)));
            }
            _ => open.failed = true,
        }
        open.parts -= 1;
        self.finish_if_whole(read, open)
    }

    fn finish_if_whole(&mut self, number: u64, open: Open) -> Option<Gathered> {
        if open.parts > 0 {
            self.open.insert(number, open);
            return None;
        }
        debug_assert!(self.in_array.iter().all(|part| part.read != number), "a read counts all its requests");
        Some(Gathered { number, read: open.read, blocks: (!open.failed).then_some(open.blocks), began: open.began })
    }

    pub fn is_reading_for(&self, reader: Reader) -> bool {
        self.open.values().any(|open| open.read.reader == reader)
    }

    /// The reads that somebody other than the owner waits for.
    pub fn into_unanswered(self) -> impl Iterator<Item = Read> {
        self.open.into_values().map(|open| open.read).filter(|read| read.reader != Reader::Merge)
    }
}

/// Adds an address to a list of runs. Addresses come in rising order.
fn extend_runs(runs: &mut Vec<BlockRange>, addr: BlockAddr) {
    match runs.last_mut() {
        Some(run) if run.end == addr => run.end += 1,
        _ => runs.push(addr..addr + 1),
    }
}
