//! The writes above a mark, in cuts (D5).
//!
//! Within a cut a write replaces earlier ones. The mark with any number of the oldest cuts is a state that the disk
//! has had, so the oldest cut can be logged by itself.

use crate::interface::message::{Content, Writes};
use crate::policy::memory::{Charge, Memory, Usage};
use blockpool_block::{Block, BlockAddr, BlockRange, Fill, Invariant, Pinned, Survey, Time, require};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// A survey looks at no more entries, so that it holds the host up no longer than a read of 4 MiB.
const SURVEYED_ENTRIES: usize = 1024;
/// A peer takes its writes to be up to this much older than they are, or a 32nd.
const AGE_PRECISION: Duration = Duration::from_millis(100);

/// Writes that travel in one message, in order.
pub(crate) struct Piece {
    pub starts_cut: bool,
    /// That of their cut in an earlier log.
    since: Option<Time>,
    entries: Vec<(BlockRange, Pinned)>,
    charge: Charge,
}

/// Why a message's writes can't be held.
pub(crate) enum Unheld {
    Malformed,
    LacksBlock,
    NoRoom,
}

impl Piece {
    pub fn new(usage: &Usage, starts_cut: bool) -> Piece {
        Piece { starts_cut, since: None, entries: Vec::new(), charge: usage.charge() }
    }

    /// Blocks that are pinned already need no room. `copy_bytes` is how much a takeover has copied before it.
    pub fn receive(
        now: Time,
        memory: &Memory,
        usage: &Usage,
        writes: Writes,
        copy_bytes: usize,
    ) -> Result<Piece, Unheld> {
        let (mut piece, pinned_before) = (Piece::new(usage, writes.starts_cut), memory.store.pinned_bytes());
        piece.since = writes.age.map(|age| now.earlier_by(age).unwrap_or_default());
        for (range, content) in writes.entries {
            let block = match content {
                Content::Whole(block) => block,
                Content::Known(fingerprint) => memory.store.peek(&fingerprint).ok_or(Unheld::LacksBlock)?,
            };
            if range.is_empty() || range.end - range.start > 1 && !block.is_zero() {
                return Err(Unheld::Malformed);
            }
            piece.push(range, memory.store.pin(block));
        }
        let fits = memory.store.pinned_bytes() == pinned_before || memory.has_room_after(copy_bytes);
        if fits { Ok(piece) } else { Err(Unheld::NoRoom) }
    }

    pub fn to_send(&self, now: Time, mut is_known: impl FnMut(&Block) -> bool) -> Writes {
        let mut content = |block: &Block| match !block.is_zero() && is_known(block) {
            true => Content::Known(block.fingerprint()),
            false => Content::Whole(block.clone()),
        };
        let entries = self.entries.iter().map(|(range, block)| (range.clone(), content(block))).collect();
        Writes { starts_cut: self.starts_cut, age: self.since.map(|since| now.since(since)), entries }
    }

    /// For this host's own takeover. Writes must count only once against the writers' limit, so from now on the original
    /// is charged like a peer's copy.
    pub fn pass_on(&mut self, memory: &Memory) -> Piece {
        let copy = self.copy(memory);
        self.charge.move_to(&memory.copied);
        copy
    }

    /// What this host has numbered itself stays its own.
    pub fn copy(&self, memory: &Memory) -> Piece {
        let usage = if self.charge.usage().is(&memory.own) { &memory.own } else { &memory.inherited };
        let mut copy = Piece { since: self.since, ..Piece::new(usage, self.starts_cut) };
        self.entries.iter().for_each(|(range, block)| copy.push(range.clone(), block.clone()));
        copy
    }

    /// Its writes are as young as their arrival in the next log.
    pub fn made_anew(self) -> Piece {
        Piece { since: None, ..self }
    }

    pub fn push(&mut self, range: BlockRange, block: Pinned) {
        self.charge.add(&block);
        self.entries.push((range, block));
    }

    pub fn entries(&self) -> &[(BlockRange, Pinned)] {
        &self.entries
    }

    pub fn bytes(&self) -> usize {
        self.charge.bytes()
    }

    pub fn get(&self, addr: BlockAddr) -> Option<&Block> {
        self.entries.iter().rev().find(|(range, _)| range.contains(&addr)).map(|(_, block)| &**block)
    }
}

#[derive(Default)]
pub(crate) struct Log {
    /// Oldest first. None is empty, and all but the last are closed.
    cuts: VecDeque<Cut>,
}

pub(crate) struct Cut {
    /// By first address. They don't overlap.
    entries: BTreeMap<BlockAddr, Entry>,
    charge: Charge,
    /// The sequence number of its last piece.
    pub through: u64,
    /// When its first write above the mark came.
    pub since: Time,
    /// The same for some of its later pieces, in order. On a peer a cut lasts for as long as its guest keeps writing.
    arrivals: VecDeque<(u64, Time)>,
    pub is_closed: bool,
}

struct Entry {
    end: BlockAddr,
    sequence: u64,
    block: Pinned,
}

impl Cut {
    pub fn entries(&self) -> impl Iterator<Item = (BlockRange, &Pinned)> {
        self.entries.iter().map(|(start, entry)| (*start..entry.end, &entry.block))
    }

    pub fn bytes(&self) -> usize {
        self.charge.bytes()
    }

    /// From the highest address down.
    fn overlapping(&self, range: BlockRange) -> impl Iterator<Item = (BlockAddr, &Entry)> {
        let below = self.entries.range(..range.end).rev();
        below.map(|(start, entry)| (*start, entry)).take_while(move |(_, entry)| entry.end > range.start)
    }

    fn insert(&mut self, range: BlockRange, sequence: u64, block: Pinned) {
        loop {
            let Some((start, _)) = self.overlapping(range.clone()).next() else { break };
            let old = self.entries.remove(&start).expect("it has just been found");
            self.charge.remove(&old.block);
            for rest in [start..range.start, range.end..old.end].into_iter().filter(|rest| !rest.is_empty()) {
                self.put(rest, old.sequence, old.block.clone());
            }
        }
        self.put(range, sequence, block);
    }

    fn put(&mut self, range: BlockRange, sequence: u64, block: Pinned) {
        self.charge.add(&block);
        self.entries.insert(range.start, Entry { end: range.end, sequence, block });
    }
}

impl Log {
    pub fn is_empty(&self) -> bool {
        self.cuts.is_empty()
    }

    /// It may have the pieces after `logged`, up to `held`.
    pub fn check_invariants(&self, logged: u64, held: u64) -> Invariant {
        let ends = || self.cuts.iter().map(|cut| cut.through);
        require(ends().is_sorted_by(|older, newer| older < newer), "a log's cuts are in order")?;
        require(ends().all(|end| logged < end && end <= held), "S3: a log has only held writes above its mark")?;
        require(self.cuts.iter().rev().skip(1).all(|cut| cut.is_closed), "D5: only the last cut takes writes")
    }

    pub fn cuts(&self) -> usize {
        self.cuts.len()
    }

    pub fn bytes(&self) -> usize {
        self.cuts.iter().map(Cut::bytes).sum()
    }

    pub fn entries(&self) -> usize {
        self.cuts.iter().map(|cut| cut.charge.entries()).sum()
    }

    /// What it has of the pieces after this one. A later write replaces an earlier one.
    pub fn writes_after(&self, sequence: u64) -> impl Iterator<Item = (BlockRange, &Pinned)> {
        let entries = self.cuts.iter().filter(move |cut| cut.through > sequence).flat_map(|cut| &cut.entries);
        entries.filter(move |(_, it)| it.sequence > sequence).map(|(start, it)| (*start..it.end, &it.block))
    }

    pub fn oldest(&self) -> Option<&Cut> {
        self.cuts.front()
    }

    pub fn open_cut(&self) -> Option<&Cut> {
        self.cuts.back().filter(|cut| !cut.is_closed)
    }

    /// Oldest first.
    pub fn closed_cuts(&self) -> impl Iterator<Item = &Cut> {
        self.cuts.iter().filter(|cut| cut.is_closed)
    }

    /// Later writes go to another cut.
    pub fn close_oldest(&mut self) -> Option<&Cut> {
        let oldest = self.cuts.front_mut()?;
        oldest.is_closed = true;
        Some(oldest)
    }

    pub fn append(&mut self, now: Time, sequence: u64, piece: Piece) {
        if let Some(last) = self.cuts.back_mut() {
            assert!(last.through < sequence);
            last.is_closed |= piece.starts_cut;
        }
        if piece.entries.is_empty() {
            return;
        }
        let came = piece.since.unwrap_or(now);
        if self.cuts.back().is_none_or(|last| last.is_closed) {
            let charge = piece.charge.usage().charge();
            self.cuts.push_back(Cut {
                entries: BTreeMap::new(),
                charge,
                through: 0,
                since: came,
                arrivals: VecDeque::new(),
                is_closed: false,
            });
        }
        let cut = self.cuts.back_mut().expect("there is an open cut");
        cut.through = sequence;
        let noted = cut.arrivals.back().map_or(cut.since, |(_, at)| *at);
        if came.since(noted) >= AGE_PRECISION.max(came.since(cut.since) / 32) {
            cut.arrivals.push_back((sequence, came));
        }
        piece.entries.into_iter().for_each(|(range, block)| cut.insert(range, sequence, block));
    }

    /// A higher mark holds these pieces (S3). On a peer that may be a part of a cut.
    pub fn forget(&mut self, through: u64) {
        while self.cuts.pop_front_if(|cut| cut.through <= through).is_some() {}
        if let Some(Cut { entries, charge, since, arrivals, .. }) = self.cuts.front_mut() {
            while let Some((_, came)) = arrivals.pop_front_if(|(sequence, _)| *sequence <= through + 1) {
                *since = came;
            }
            entries.extract_if(.., |_, entry| entry.sequence <= through).for_each(|(_, old)| charge.remove(&old.block));
        }
    }

    /// The newest version of each block that the log has.
    pub fn read(&self, range: BlockRange) -> Vec<Option<Block>> {
        let mut blocks = vec![None; (range.end - range.start) as usize];
        for (start, entry) in self.cuts.iter().rev().flat_map(|cut| cut.overlapping(range.clone())) {
            for addr in start.max(range.start)..entry.end.min(range.end) {
                blocks[(addr - range.start) as usize].get_or_insert_with(|| Block::clone(&entry.block));
            }
        }
        blocks
    }

    /// What the log has in the first part of the range.
    pub fn survey(&self, mut rest: BlockRange) -> Survey {
        let runs = std::iter::from_fn(|| {
            let run = (!rest.is_empty()).then(|| self.first_run(rest.clone()))?;
            rest.start = run.0;
            Some(run)
        });
        runs.take(SURVEYED_ENTRIES).collect()
    }

    /// The parts of the range that it has no write for.
    pub fn gaps(&self, mut rest: BlockRange) -> impl Iterator<Item = BlockRange> {
        std::iter::from_fn(move || {
            while !rest.is_empty() {
                let (end, fill) = self.first_run(rest.clone());
                let start = std::mem::replace(&mut rest.start, end);
                if fill == Fill::Below {
                    return Some(start..end);
                }
            }
            None
        })
    }

    fn first_run(&self, BlockRange { start, mut end }: BlockRange) -> (BlockAddr, Fill) {
        for cut in self.cuts.iter().rev() {
            if let Some((_, entry)) = cut.overlapping(start..start + 1).next() {
                return (end.min(entry.end), if entry.block.is_zero() { Fill::Zeros } else { Fill::Data });
            }
            end = cut.entries.range(start..end).next().map_or(end, |(next, _)| *next);
        }
        (end, Fill::Below)
    }

    /// Appending these to an empty log gives the same content. Cuts are joined as long as they have no more than
    /// `cut_writes`. Each owner begins one and a batch takes only one, so a disk that keeps moving needs that to catch up.
    pub fn into_pieces(self, piece_writes: usize, cut_writes: usize) -> Vec<Piece> {
        let (mut pieces, mut room) = (Vec::<Piece>::new(), None);
        for Cut { entries, charge, since, .. } in self.cuts.into_iter().filter(|cut| !cut.entries.is_empty()) {
            let room_if_joined = room.and_then(|room: usize| room.checked_sub(entries.len()));
            room = room_if_joined.or(cut_writes.checked_sub(entries.len()));
            for (index, (start, entry)) in entries.into_iter().enumerate() {
                if index.is_multiple_of(piece_writes) {
                    let mut starts_cut = index == 0 && room_if_joined.is_none();
                    if planted!(CopyCutsAnywhere) {
                        starts_cut = true;
                    }
                    pieces.push(Piece { since: Some(since), ..Piece::new(charge.usage(), starts_cut) });
                }
                pieces.last_mut().expect("one has been begun").push(start..entry.end, entry.block);
            }
        }
        pieces
    }
}

/// What these writes leave, in the store's terms.
pub(crate) fn to_store<'a>(
    sequence: u64,
    entries: impl Iterator<Item = (BlockRange, &'a Pinned)>,
) -> blockpool_store::Cut {
    let mut cut = blockpool_store::Cut::new(sequence);
    for (range, block) in entries {
        if block.is_zero() { cut.fill(range, Block::clone(block)) } else { cut.write(range.start, Block::clone(block)) }
    }
    cut
}

#[cfg(test)]
mod tests {
    use super::*;
    use blockpool_block::{BLOCK_BYTES, Store};
    use proptest::prelude::*;

    const BLOCKS: u64 = 12;

    proptest! {
        #[test]
        fn a_log_has_the_newest_writes_above_its_mark(
            writes in prop::collection::vec((0..BLOCKS, 1..6u64, 0..3u8, prop::bool::weighted(0.2)), 1..30),
            mark in 0..30u64,
            cut_writes in prop_oneof![Just(0), 1..12usize],
        ) {
            let (store, usage) = (Store::new(1 << 20), Usage::default());
            let (mut log, mut expected) = (Log::default(), vec![None; BLOCKS as usize]);
            for (sequence, (start, length, byte, starts_cut)) in (1..).zip(writes) {
                let range = start..if byte == 0 { BLOCKS.min(start + length) } else { start + 1 };
                let block = Block::new(&[byte; BLOCK_BYTES]);
                range.clone().for_each(|addr| expected[addr as usize] = (sequence > mark).then(|| block.clone()));
                let mut piece = Piece::new(&usage, starts_cut);
                piece.push(range, store.pin(block));
                log.append(Time::default(), sequence, piece);
            }
            log.forget(mark);
            prop_assert_eq!(&log.read(0..BLOCKS), &expected);
            prop_assert_eq!(&log.read(3..7), &expected[3..7]);
            let fill_of = |block: &Block| if block.is_zero() { Fill::Zeros } else { Fill::Data };
            let fills = (1..).zip(expected.iter().map(|block| block.as_ref().map_or(Fill::Below, fill_of)));
            prop_assert_eq!(log.survey(2..BLOCKS - 1), fills.take(BLOCKS as usize - 1).skip(2).collect());

            let (cuts, mut copy) = (log.cuts(), Log::default());
            let longest = log.cuts.iter().map(|cut| cut.entries.len()).fold(2 * cut_writes, usize::max);
            let fits_in_one = log.entries() <= cut_writes;
            let pieces = log.into_pieces(2, cut_writes);
            (1..).zip(pieces).for_each(|(sequence, piece)| copy.append(Time::default(), sequence, piece));
            prop_assert_eq!((copy.read(0..BLOCKS), copy.bytes()), (expected, usage.bytes()));
            prop_assert!(cut_writes > 0 || copy.cuts() == cuts);
            prop_assert!(!fits_in_one || copy.cuts() <= 1);
            prop_assert!(copy.cuts.iter().all(|cut| cut.entries.len() <= longest));
            drop(copy);
            prop_assert_eq!((usage.bytes(), usage.entries(), store.pinned_bytes()), (0, 0, 0));
        }
    }
}
