//! Numbers writes, and commits them in order once every peer holds them (R1).

use super::append::Append;
use crate::interface::ids::{Epoch, Version};
use crate::interface::io::Io;
use crate::policy::backpressure::usage::{Charge, LogSize, Usage};
use crate::safety::contents::entries::{Entries, Entry};
use crate::safety::contents::runs::overlap;
use crate::safety::requests::writes::{ClientWrites, Piece, WriteId};
use blockpool_block::{Block, BlockAddr, BlockRange, Store};
use std::collections::VecDeque;

/// A piece of a write that has its versions.
struct Numbered {
    write: WriteId,
    append: Append,
}

impl Numbered {
    fn range(&self) -> BlockRange {
        let entries = self.append.entries();
        entries[0].range.start..entries[entries.len() - 1].range.end
    }

    fn get(&self, addr: BlockAddr) -> Option<&Block> {
        let entries = self.append.entries();
        let entry = entries.get(entries.partition_point(|entry| entry.range.end <= addr))?;
        entry.range.contains(&addr).then_some(&*entry.block)
    }
}

/// The writes that are numbered and not yet answered. A numbered write is never withdrawn.
pub(crate) struct CommitQueue {
    last_numbered: Version,
    /// Oldest first.
    uncommitted: VecDeque<Numbered>,
    uncommitted_charge: Charge,
    /// Committed in write-through mode, and not answered until they are applied. Oldest first.
    unflushed: VecDeque<Numbered>,
}

impl CommitQueue {
    pub fn new(epoch: Epoch, usage: &Usage) -> CommitQueue {
        let (uncommitted, unflushed) = Default::default();
        let last_numbered = Version { epoch, sequence: 0 };
        CommitQueue { last_numbered, uncommitted, uncommitted_charge: usage.charge(), unflushed }
    }

    pub fn has_uncommitted(&self) -> bool {
        !self.uncommitted.is_empty()
    }

    /// Whether `commit` has something to do.
    pub fn can_commit(&self) -> bool {
        self.uncommitted.front().is_some_and(|numbered| numbered.append.is_held_by_all())
    }

    pub fn uncommitted_size(&self) -> LogSize {
        self.uncommitted_charge.size()
    }

    /// Whether a committed write can't be answered until it is destaged.
    pub fn waits_for_flush(&self) -> bool {
        !self.unflushed.is_empty()
    }

    /// Gives each change the next version and pins it. Returns the append, for sending to the peers.
    pub fn number(&mut self, io: &mut Io, store: &Store, Piece { write, changes }: Piece) -> &mut Append {
        debug_assert!(!changes.is_empty(), "a piece has a block");
        let entries = changes.into_iter().map(|(range, block)| {
            self.last_numbered = self.last_numbered.next();
            Entry { range, version: self.last_numbered, block: store.pin(block) }
        });
        let append = Append::of_write(io, entries.collect());
        self.uncommitted_charge.add(append.size());
        self.uncommitted.push_back(Numbered { write, append });
        &mut self.uncommitted.back_mut().expect("just pushed").append
    }

    /// The appends of the uncommitted writes, oldest first.
    pub fn appends(&mut self) -> impl Iterator<Item = &mut Append> {
        self.uncommitted.iter_mut().map(|numbered| &mut numbered.append)
    }

    pub fn find_append(&mut self, number: u64) -> Option<&mut Append> {
        let index = self.uncommitted.binary_search_by_key(&number, |numbered| numbered.append.number()).ok()?;
        Some(&mut self.uncommitted[index].append)
    }

    /// Commits the oldest writes that every peer holds, and passes their entries to `committed`. They are answered at
    /// once, or in write-through mode by `answer_flushed`. True if some were left to that.
    pub fn commit(
        &mut self,
        io: &mut Io,
        writes: &mut ClientWrites,
        write_through: bool,
        mut committed: impl FnMut(Entry),
    ) -> bool {
        if planted!(CommitOutOfOrder) {
            self.uncommitted.make_contiguous().sort_by_key(|numbered| !numbered.append.is_held_by_all());
        }
        // Answers keep their order even if write-through has just been switched off.
        let must_wait = write_through || self.waits_for_flush();
        let unflushed_before = self.unflushed.len();
        while let Some(numbered) = self.uncommitted.pop_front_if(|numbered| numbered.append.is_held_by_all()) {
            let size = numbered.append.size();
            self.uncommitted_charge.remove(size);
            io.stats_mut().blocks_written += size.entries as u64;
            if must_wait {
                numbered.append.entries().iter().cloned().for_each(&mut committed);
                self.unflushed.push_back(numbered);
            } else {
                numbered.append.into_entries().into_iter().for_each(&mut committed);
                writes.part_done(io, numbered.write, true);
            }
        }
        debug_assert_eq!(self.has_uncommitted(), self.uncommitted_size().entries > 0, "only the queue is charged for");
        self.unflushed.len() > unflushed_before
    }

    /// Answers the committed writes whose last version `is_durable`, in order.
    pub fn answer_flushed(&mut self, io: &mut Io, writes: &mut ClientWrites, is_durable: impl Fn(Version) -> bool) {
        let may_answer = |it: &mut Numbered| it.append.entries().last().is_some_and(|last| is_durable(last.version));
        while let Some(numbered) = self.unflushed.pop_front_if(may_answer) {
            writes.part_done(io, numbered.write, true);
        }
    }

    /// The newest numbered content of a block, if its write is unanswered or it is in the committed `log`.
    pub fn newest<'a>(&'a self, log: &'a Entries, addr: BlockAddr) -> Option<&'a Block> {
        let committed = || log.get(addr);
        if planted!(MergeOntoCommitted) {
            return committed();
        }
        self.unanswered().rev().find_map(|numbered| numbered.get(addr)).or_else(committed)
    }

    fn unanswered(&self) -> impl DoubleEndedIterator<Item = &Numbered> {
        self.unflushed.iter().chain(&self.uncommitted)
    }

    /// Ends the ownership. Adds the uncommitted writes to `log`, and returns all unanswered ones to be made again.
    ///
    /// The next owner may or may not have recovered such a write, so it may be made twice. Each block therefore carries
    /// its newest content, or the repeat could undo a later write.
    pub fn stop(self, log: &mut Entries) -> Vec<Piece> {
        let mut newest = Entries::new(&Usage::default());
        self.unanswered().flat_map(|numbered| numbered.append.entries()).for_each(|entry| newest.insert(entry.clone()));
        let again = self.unanswered().map(|numbered| {
            let range = numbered.range();
            let entries = newest.starting_at(range.start).take_while(|(run, ..)| run.start < range.end);
            let changes = entries.map(|(run, _, block)| (overlap(&run, &range), (**block).clone())).collect();
            Piece { write: numbered.write, changes }
        });
        let again = again.collect();
        let uncommitted = self.uncommitted.into_iter().flat_map(|numbered| numbered.append.into_entries());
        uncommitted.for_each(|entry| log.insert(entry));
        again
    }
}
