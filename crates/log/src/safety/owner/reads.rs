//! Gathers a read's blocks: from the log, else by the disk's own map, else by its image's, else from the array.

use crate::context::Context;
use crate::interface::client::Reply;
use crate::interface::io::{Caller, Output};
use crate::policy::read_widening::{ReadWidening, Span};
use crate::safety::disk::{Read, Reader};
use crate::safety::metadata::record::Record;
use crate::safety::metadata::view::{RecordView, Ticket};
use crate::safety::owner::Owner;
use blockpool_block::{ArrayOp, ArrayReply, ArrayResult, BLOCK_BYTES, Block, BlockAddr, BlockRange, DiskId, Map, Time};

#[derive(Default)]
pub(crate) struct Reads {
    open: Map<u64, Open>,
    /// By tag.
    in_pool: Map<u64, PoolPart>,
    in_array: Vec<ArrayPart>,
    windows: ReadWidening,
    /// Whole, and waiting for the record to confirm this owner once more.
    unconfirmed: Vec<(Open, Option<Ticket>)>,
}

struct Open {
    read: Read,
    blocks: Vec<Block>,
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
    Own(Vec<BlockAddr>),
}

struct ArrayPart {
    tag: u64,
    read: u64,
    span: Span,
    /// Dirty at some time since the read began, so what it returns must not enter the map (R11).
    spoiled: Vec<bool>,
}

impl Reads {
    pub fn spoil(&mut self, addr: BlockAddr) {
        for part in self.in_array.iter_mut().filter(|part| part.span.range.contains(&addr)) {
            part.spoiled[(addr - part.span.range.start) as usize] = true;
        }
    }

    pub fn into_unanswered(self) -> Vec<Read> {
        let all = self.open.into_values().chain(self.unconfirmed.into_iter().map(|(open, _)| open));
        all.map(|open| open.read).filter(|read| !matches!(read.reader, Reader::Merge)).collect()
    }
}

impl Open {
    fn answer(self, cx: &mut Context, disk: DiskId) {
        self.read.answer(cx, disk, if self.failed { Reply::Failed } else { Reply::Blocks(self.blocks) });
    }

    fn set(&mut self, addr: BlockAddr, block: Block) {
        self.blocks[(addr - self.read.range.start) as usize] = block;
    }
}

/// Adds an address to a list of runs, given in rising order.
fn extend_runs(runs: &mut Vec<BlockRange>, addr: BlockAddr) {
    match runs.last_mut() {
        Some(run) if run.end == addr => run.end += 1,
        _ => runs.push(addr..addr + 1),
    }
}

impl Owner {
    /// Whether the block is still the image's.
    pub(crate) fn is_inherited(&self, record: &Record, addr: BlockAddr) -> bool {
        let in_image =
            record.origin.as_ref().is_some_and(|origin| addr * (BLOCK_BYTES as u64) < origin.image.volume.size_bytes);
        in_image && !self.maps.diverged.contains(addr)
    }

    pub fn is_reading_for(&self, reader: Reader) -> bool {
        let unconfirmed = self.reads.unconfirmed.iter().map(|(open, _)| open);
        self.reads.open.values().chain(unconfirmed).any(|open| open.read.reader == reader)
    }

    /// Returns a number for the read.
    pub fn read(&mut self, cx: &mut Context, record: &Record, read: Read) -> u64 {
        let (id, disk, range) = (cx.io.serial(), self.disk, read.range.clone());
        let mut open =
            Open { blocks: vec![Block::ZERO; range.clone().count()], read, parts: 0, failed: false, began: cx.now };
        let (mut own, mut fingerprints, mut image_runs, mut array_runs) = (vec![], vec![], vec![], vec![]);
        for addr in range {
            if self.is_inherited(record, addr) {
                extend_runs(&mut image_runs, addr);
            } else if let Some((_, block)) = self.log.get(addr) {
                cx.stats.blocks_from_log += 1;
                open.set(addr, block.clone());
            } else if let Some(fingerprint) = self.maps.own.get(addr) {
                own.push(addr);
                fingerprints.push(fingerprint);
            } else {
                extend_runs(&mut array_runs, addr);
            }
        }
        let spans = self.reads.windows.cover(array_runs, record.blocks());
        open.parts = usize::from(!own.is_empty()) + image_runs.len() + spans.len();
        if !own.is_empty() {
            let tag = cx.io.call(Caller::Read(disk), |tag| Output::Fetch { tag, fingerprints });
            self.reads.in_pool.insert(tag, PoolPart { read: id, wanted: Wanted::Own(own) });
        }
        for (range, origin) in image_runs.into_iter().filter_map(|range| Some((range, record.origin.as_ref()?))) {
            let (image, wanted) = (origin.image.clone(), Wanted::Image(range.clone()));
            let tag = cx.io.call(Caller::Read(disk), |tag| Output::ReadImage { tag, disk, image, range });
            self.reads.in_pool.insert(tag, PoolPart { read: id, wanted });
        }
        spans.into_iter().for_each(|span| self.read_array(cx, record, id, span));
        self.answer_if_whole(cx, id, open);
        id
    }

    fn read_array(&mut self, cx: &mut Context, record: &Record, read: u64, span: Span) {
        let op = ArrayOp::Read { volume: record.volume.clone(), range: span.range.clone() };
        let spoiled = span.range.clone().map(|addr| self.log.get(addr).is_some()).collect();
        self.reads.in_array.push(ArrayPart { tag: cx.io.array(Caller::Read(self.disk), op), read, span, spoiled });
    }

    /// What the pool doesn't have is read from the disk's volume, which was up to date when the read began.
    pub fn handle_found(&mut self, cx: &mut Context, record: &Record, tag: u64, found: Vec<Option<Block>>) {
        let Some(PoolPart { read, wanted }) = self.reads.in_pool.remove(&tag) else { return };
        let Some(mut open) = self.reads.open.remove(&read) else { return };
        let (mut found, mut missed) = (found.into_iter(), Vec::new());
        let take = |addr| match found.next().flatten() {
            Some(block) => open.set(addr, block),
            None => extend_runs(&mut missed, addr),
        };
        let is_own = matches!(wanted, Wanted::Own(_));
        match wanted {
            Wanted::Image(range) => range.for_each(take),
            Wanted::Own(addrs) => addrs.into_iter().for_each(take),
        }
        if is_own && missed.is_empty() {
            self.reads.windows.hit();
        }
        let spans = self.reads.windows.cover(missed, record.blocks());
        open.parts = open.parts + spans.len() - 1;
        spans.into_iter().for_each(|span| self.read_array(cx, record, read, span));
        self.answer_if_whole(cx, read, open);
    }

    pub fn handle_array_read(&mut self, cx: &mut Context, record: &Record, tag: u64, result: ArrayResult) {
        let Some(index) = self.reads.in_array.iter().position(|part| part.tag == tag) else { return };
        let ArrayPart { read, span, spoiled, .. } = self.reads.in_array.swap_remove(index);
        let Some(mut open) = self.reads.open.remove(&read) else { return };
        match result {
            Ok(ArrayReply::Blocks(blocks)) if blocks.len() == spoiled.len() => {
                for addr in span.wanted.into_iter().flatten() {
                    cx.stats.blocks_from_array += 1;
                    open.set(addr, blocks[(addr - span.range.start) as usize].clone());
                }
                let mut learned = Vec::new();
                for ((addr, block), spoiled) in span.range.zip(blocks).zip(spoiled) {
                    if (!spoiled || planted!(StaleReadEntersMap)) && !self.is_inherited(record, addr) {
                        self.maps.own.insert(addr, block.fingerprint());
                        learned.push(block);
                    }
                }
                cx.io.output(Output::Keep(learned));
            }
            // The bad block may be one that nobody asked for.
            _ if span.wanted.first() != Some(&span.range) => {
                open.parts += span.wanted.len();
                span.wanted.into_iter().for_each(|range| self.read_array(cx, record, read, Span::exact(range)));
            }
            _ => open.failed = true,
        }
        open.parts -= 1;
        self.answer_if_whole(cx, read, open);
    }

    fn answer_if_whole(&mut self, cx: &mut Context, id: u64, mut open: Open) {
        if open.parts > 0 {
            self.reads.open.insert(id, open);
        } else if matches!(open.read.reader, Reader::Merge) {
            self.base_was_read(id, open.read.range.start, open.blocks.pop().filter(|_| !open.failed));
        } else if cx.now == open.began || self.has_lease(cx.now) {
            open.answer(cx, self.disk);
        } else {
            self.reads.unconfirmed.push((open, None));
        }
    }

    /// The array knows volumes by name. While a read waited, the disk may have been deleted and its name given to
    /// another. So ownership is checked again at the end, as at the beginning (R9).
    pub fn confirm_reads(&mut self, cx: &mut Context, view: &mut RecordView) {
        for (open, ticket) in std::mem::take(&mut self.reads.unconfirmed) {
            if self.has_lease(cx.now) || ticket.is_some_and(|ticket| view.has_read(ticket)) {
                open.answer(cx, self.disk);
            } else {
                self.reads.unconfirmed.push((open, ticket.or_else(|| Some(view.read_again()))));
            }
        }
    }
}
