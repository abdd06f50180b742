//! Numbers writes, sends them to the peers, and commits them in order (R1).

use super::stream::Append;
use crate::context::Context;
use crate::interface::client::Throttled;
use crate::interface::io::Output;
use crate::policy::backpressure::limits::LOG_ENTRIES;
use crate::policy::backpressure::throttle::{BufferLoad, Throttle};
use crate::policy::backpressure::trims;
use crate::policy::backpressure::usage::LogSize;
use crate::safety::contents::entries::{ENTRY_BYTES, Entry, FULL_ENTRY_BYTES};
use crate::safety::disk::writes::{ClientWrites, PartData, WriteId, WritePart};
use crate::safety::disk::{Read, Reader};
use crate::safety::metadata::record::Record;
use crate::safety::owner::Owner;
use blockpool_block::{Block, BlockAddr, Time};
use std::time::Duration;

/// A disk that was slowed this recently still counts among the heavy writers.
const HEAVY_FOR: Duration = Duration::from_millis(1500);

/// Consecutive blocks of one write.
pub(crate) struct Numbered {
    pub write: WriteId,
    pub append: Append,
}

impl Numbered {
    pub fn start(&self) -> BlockAddr {
        self.append.entries[0].addr
    }

    pub fn get(&self, addr: BlockAddr) -> Option<&Block> {
        let index = usize::try_from(addr.checked_sub(self.start())?).ok()?;
        self.append.entries.get(index).map(|entry| &*entry.block)
    }
}

/// What a partial block is merged onto, if that isn't in the log. Numbering any write to the block voids it.
pub(crate) enum Base {
    Reading { read: u64 },
    Known(Block),
    Unreadable,
}

impl Owner {
    pub fn is_heavy_writer(&self, now: Time) -> bool {
        self.slowed_at.is_some_and(|at| now.since(at) < HEAVY_FOR)
    }

    pub fn recent_bytes(&self) -> f64 {
        self.recent_bytes
    }

    pub fn tick(&mut self) {
        self.recent_bytes /= 2.0;
    }

    pub fn step_writes(&mut self, cx: &mut Context, record: &Record, writes: &mut ClientWrites) {
        self.commit(cx, record, writes);
        if !writes.parked.is_empty() {
            writes.unpark();
        }
        (self.throttled, self.is_stopped_by_own_log) = (None, false);
        while let Some(part) = writes.queue.front() {
            let is_trim = matches!(part.data, PartData::Zeros { .. });
            if is_trim && cx.now < cx.trim_pace.ready_at() {
                cx.alarms.insert((cx.trim_pace.ready_at(), self.disk));
                return;
            }
            match self.admit(cx, record, is_trim) {
                Ok(seconds_per_byte) => self.number_next(cx, record, writes, seconds_per_byte),
                Err(reason) => {
                    self.throttled = Some(reason);
                    return;
                }
            }
        }
        if writes.parked.is_empty() {
            self.bases.clear();
        }
        if self.peers().is_empty() {
            self.commit(cx, record, writes);
        }
    }

    fn commit(&mut self, cx: &mut Context, record: &Record, writes: &mut ClientWrites) {
        if planted!(CommitOutOfOrder) {
            self.uncommitted.make_contiguous().sort_by_key(|numbered| !numbered.append.is_held_by_all());
        }
        let mut overwritten = Vec::new();
        while let Some(mut numbered) = self.uncommitted.pop_front_if(|numbered| numbered.append.is_held_by_all()) {
            let must_wait = record.write_through || !self.unflushed.is_empty();
            let entries = &mut numbered.append.entries;
            for entry in if must_wait { entries.clone() } else { std::mem::take(entries) } {
                self.uncommitted_charge.remove(LogSize::of(&entry.block));
                overwritten.extend(self.note_write(cx.now, entry.addr, entry.version));
                self.committed = entry.version;
                self.log.insert(entry);
                cx.stats.blocks_written += 1;
            }
            if must_wait {
                self.unflushed.push_back(numbered);
                cx.destage_wanted = true;
            } else {
                writes.part_done(&mut cx.io, numbered.write, true);
            }
        }
        if !overwritten.is_empty() {
            cx.io.output(Output::Overwritten(overwritten));
        }
        while let Some(last) = self.unflushed.front().and_then(|numbered| numbered.append.entries.last())
            && (!record.write_through || self.has_flushed(last.version))
            && let Some(numbered) = self.unflushed.pop_front()
        {
            writes.part_done(&mut cx.io, numbered.write, true);
        }
    }

    /// The throttle excuses what was inherited, so a disk that keeps moving could outgrow every host's memory.
    fn is_at_limit(&self, cx: &Context) -> bool {
        let size = self.log.size().plus(self.uncommitted_charge.size());
        let most_bytes = cx.split.dirty_bytes.max(self.inheritance.bytes().saturating_sub(cx.limits.piece_bytes));
        size.bytes() >= most_bytes || size.entries >= LOG_ENTRIES
    }

    /// Whether there is room for one more piece, here and on every peer.
    fn admit(&mut self, cx: &mut Context, record: &Record, is_trim: bool) -> Result<Option<f64>, Throttled> {
        if self.stream.is_none() || self.lacks_peers {
            return Err(Throttled::NoPeers);
        }
        let size = self.log.size().plus(self.uncommitted_charge.size());
        let load = BufferLoad {
            limit_bytes: cx.split.dirty_bytes,
            host_bytes: cx.memory_of(cx.own.size()),
            disk_bytes: size.bytes(),
            is_inherited: self.inheritance.bytes() > 0,
            is_stuck: self.is_stuck(cx),
        };
        // In write-through mode it would be answered only after the inherited blocks, and each move would add to them.
        let is_behind_backlog = record.write_through && self.dirty.oldest().is_some_and(|it| it.epoch < self.epoch);
        self.is_stopped_by_own_log = self.is_at_limit(cx) || is_behind_backlog;
        if self.is_stopped_by_own_log {
            return Err(Throttled::BuffersFull);
        }
        if is_trim && size.zeros() >= trims::most_blocks(&cx.limits) {
            return Err(Throttled::HeavyWriter);
        }
        let admitted = cx.throttle.admit(cx.now, self.paused_until, &load);
        if admitted != Ok(None) {
            self.slowed_at = Some(cx.now);
        }
        if admitted == Err(Throttled::HeavyWriter) {
            cx.alarms.insert((self.paused_until, self.disk));
        } else if admitted.is_ok() && !cx.has_reserve() && load.host_bytes > 0 {
            return Err(Throttled::BuffersFull);
        }
        let seconds_per_byte = admitted?;
        let has_credit = self.peers().iter().all(|peer| {
            let link = cx.peers.link(*peer);
            link.spent < link.credit
        });
        if has_credit { Ok(seconds_per_byte) } else { Err(Throttled::PeerFull) }
    }

    fn number_next(
        &mut self,
        cx: &mut Context,
        record: &Record,
        writes: &mut ClientWrites,
        seconds_per_byte: Option<f64>,
    ) {
        let Some(part) = writes.queue.pop_front() else { return };
        let (write, start) = (part.write, part.start);
        let Some(blocks) = self.take_piece(cx, record, writes, part) else { return };

        // A block that is here already was probably written by another disk, and so is on the peers too.
        let is_known: Vec<bool> = blocks.iter().map(|block| cx.store.peek(&block.fingerprint()).is_some()).collect();
        let mut size = LogSize::default();
        let entries = (start..).zip(blocks).map(|(addr, block)| {
            self.numbered = self.numbered.next();
            self.bases.remove(&addr);
            size = size.plus(LogSize::of(&block));
            Entry { addr, version: self.numbered, block: cx.store.pin(block) }
        });
        let entries = entries.collect();
        let mut append = Append::new(cx, entries, false);
        self.uncommitted_charge.add(size);
        self.recent_bytes += size.bytes() as f64;
        if let Some(seconds_per_byte) = seconds_per_byte {
            self.paused_until = Throttle::pause(cx.now, self.paused_until, seconds_per_byte * size.bytes() as f64);
        }
        let (head, stream) = self.head().zip(self.stream.as_ref()).expect("`admit` saw a stream");
        stream.segment.peers.iter().for_each(|peer| cx.peers.link(*peer).spent += size.bytes() as u64);
        stream.send(cx, head, &mut append, |_, index| is_known[index]);
        self.uncommitted.push_back(Numbered { write, append });
    }

    /// The blocks of the part's first piece. The rest goes back to the queue, or all of it if it must wait.
    fn take_piece(
        &mut self,
        cx: &mut Context,
        record: &Record,
        writes: &mut ClientWrites,
        part: WritePart,
    ) -> Option<Vec<Block>> {
        let WritePart { write, start, data } = part;
        let (blocks, rest) = match data {
            PartData::Again(blocks) => (blocks, None),
            PartData::Whole(mut blocks) => {
                let piece = blocks.by_ref().take(cx.limits.piece_bytes / FULL_ENTRY_BYTES).collect();
                (piece, (blocks.len() > 0).then_some(PartData::Whole(blocks)))
            }
            PartData::Zeros { blocks } => {
                let piece = blocks.min(trims::SLICE_BLOCKS.min(cx.limits.piece_bytes / ENTRY_BYTES) as u64);
                cx.trim_pace.spend(cx.now, piece as usize);
                (
                    vec![Block::ZERO; piece as usize],
                    (blocks > piece).then_some(PartData::Zeros { blocks: blocks - piece }),
                )
            }
            PartData::Partial { offset, ref bytes } => match self.base(cx, record, start) {
                Base::Known(base) => {
                    let mut merged = *base;
                    merged[offset..offset + bytes.len()].copy_from_slice(bytes);
                    (vec![Block::new(&merged)], None)
                }
                Base::Reading { .. } => {
                    writes.parked.push(WritePart { write, start, data });
                    return None;
                }
                Base::Unreadable => {
                    writes.part_done(&mut cx.io, write, false);
                    if planted!(UnreadableBaseFailsAll) {
                        for next in std::mem::take(&mut writes.queue) {
                            writes.part_done(&mut cx.io, next.write, false);
                        }
                    }
                    return None;
                }
            },
        };
        if let Some(data) = rest {
            writes.push_rest(WritePart { write, start: start + blocks.len() as u64, data });
        }
        Some(blocks)
    }

    /// Needs no lease: if the block has changed under a later owner, this write can't commit.
    fn base(&mut self, cx: &mut Context, record: &Record, addr: BlockAddr) -> Base {
        if let Some(block) = self.newest(addr) {
            return Base::Known(block.clone());
        }
        match self.bases.remove(&addr) {
            Some(Base::Reading { read }) => self.bases.insert(addr, Base::Reading { read }),
            Some(base) => return base,
            None => {
                let read = self.read(cx, record, Read { reader: Reader::Merge, range: addr..addr + 1 });
                self.bases.insert(addr, Base::Reading { read })
            }
        };
        Base::Reading { read: 0 }
    }

    pub(crate) fn base_was_read(&mut self, read: u64, addr: BlockAddr, block: Option<Block>) {
        if let Some(base) = self.bases.get_mut(&addr)
            && matches!(base, Base::Reading { read: awaited } if *awaited == read)
        {
            *base = block.map_or(Base::Unreadable, Base::Known);
        }
    }
}
