//! A client's connection, and its writes that have yet to be numbered.

use crate::interface::client::blocks_of;
use crate::runtime::io::Task;
use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, BlockRange, Map, Standing, Time, Token};
use blockpool_hits::Subscription;
use blockpool_store::{Position, View};
use bytes::Bytes;
use futures::lock::Mutex;
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;

const BLOCK: u64 = BLOCK_BYTES as u64;
/// Shorter writes are more often a journal's, whose guest waits for each.
const SHORTEST_COPY_BYTES: u64 = 32 << 10;

pub(crate) struct Connection {
    pub access: Access,
    pub premise: Premise,
    /// Its client has said goodbye or hung up.
    pub has_departed: bool,
    /// In order of arrival, but for the first, which may be passing the others (A4).
    pub writes: VecDeque<Write>,
    /// The offset at which its last write ended.
    pub written_to: u64,
    /// In write-through mode, the blocks of each write that has yet to commit, by its cookie.
    pub ranges: Map<u64, BlockRange>,
    /// Its reads and flushes that wait. They end with it.
    pub tasks: Map<u64, Task>,
    pub snapshot: Option<Rc<SnapshotReader>>,
    /// If its front end answers hits (S17).
    pub subscription: Option<Subscription>,
}

pub(crate) struct SnapshotReader {
    pub position: Position,
    /// Those that have been opened: its own, and those of the snapshots that it is compared with.
    pub views: Mutex<Vec<View>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    ReadOnly,
    /// By the newest head that this host knows.
    Token(Token, Standing),
}

/// What its client was told in the handshake (D16).
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Premise {
    /// The content is that of this [`crate::Head::content_since`]. For a pinned name, heads after that epoch have that version.
    Holds { content_since: u32, is_size_known: bool, pin: Option<(u32, Option<Token>)> },
    /// For good. The connection stays open, since QEMU would connect again and go on.
    Broken,
}

impl Premise {
    pub fn review(&mut self, head: &crate::Head) {
        let is_other_version = |(epoch, version)| head.epoch.number > epoch && head.version() != version;
        if matches!(*self, Premise::Holds { content_since, pin, .. }
            if content_since < head.content_since || pin.is_some_and(is_other_version))
        {
            *self = Premise::Broken;
        }
    }
}

impl Connection {
    pub fn may_be_served(&self) -> bool {
        matches!(self.premise, Premise::Holds { is_size_known: true, .. })
    }

    pub fn token(&self) -> Option<Token> {
        if let Access::Token(token, _) = self.access { Some(token) } else { None }
    }

    pub fn is(&self, standing: Standing) -> bool {
        matches!(self.access, Access::Token(_, its) if its == standing)
    }

    /// `is_committing` if some write to the disk has been numbered, and not yet answered.
    pub fn queue(&mut self, mut write: Write, is_committing: bool) {
        let goes_on = std::mem::replace(&mut self.written_to, write.bytes.end) == write.bytes.start;
        let is_long = write.bytes.end - write.bytes.start >= SHORTEST_COPY_BYTES;
        write.expects_sequel = goes_on && is_long && (is_committing || !self.writes.is_empty());
        self.writes.push_back(write);
    }

    pub fn oldest_serial(&self) -> Option<u64> {
        self.writes.iter().take(2).map(|write| write.serial).min()
    }

    /// For when the first write waits. Puts before it the next of so many that lacks no old content, and shares no block
    /// with an earlier one (A4). Says whether there was any.
    pub fn let_one_pass(&mut self, among: usize, has_base: impl Fn(BlockAddr) -> bool) -> bool {
        let may_pass = |&place: &usize| {
            let write = &self.writes[place];
            !self.writes.range(..place).rev().any(|earlier| earlier.shares_block_with(write))
                && write.partial_blocks().all(&has_base)
        };
        let passing = (1..self.writes.len().min(among)).find(may_pass).and_then(|place| self.writes.remove(place));
        passing.map(|write| self.writes.push_front(write)).is_some()
    }

    /// The block that the write at this place and the next one cover together, so that neither needs its old content.
    pub fn shared_block(&self, place: usize) -> Option<BlockAddr> {
        let (one, next) = (&self.writes.get(place)?.bytes, &self.writes.get(place + 1)?.bytes);
        let addr = one.end / BLOCK;
        let meet_inside = one.end == next.start && !one.end.is_multiple_of(BLOCK);
        (meet_inside && one.start <= addr * BLOCK && (addr + 1) * BLOCK <= next.end).then_some(addr)
    }
}

pub(crate) struct Write {
    pub cookie: u64,
    pub serial: u64,
    pub arrived: Time,
    /// It goes on from a write that had no answer yet, so the next will probably come before its own answer.
    pub expects_sequel: bool,
    bytes: Range<u64>,
    data: Data,
    /// The blocks that have yet to be numbered.
    rest: BlockRange,
}

#[derive(Clone)]
pub(crate) enum Data {
    /// The offset is that of a block.
    Blocks(Vec<Block>),
    Bytes(Bytes),
    /// So many bytes of this kind of zeros.
    Zeros(u32, Block),
}

impl Write {
    pub fn new(cookie: u64, serial: u64, arrived: Time, offset: u64, data: Data) -> Write {
        let length = match &data {
            Data::Blocks(blocks) => blocks.len() as u64 * BLOCK,
            Data::Bytes(bytes) => bytes.len() as u64,
            Data::Zeros(length, _) => u64::from(*length),
        };
        Write {
            cookie,
            serial,
            arrived,
            expects_sequel: false,
            bytes: offset..offset + length,
            data,
            rest: blocks_of(offset, length),
        }
    }

    pub fn blocks(&self) -> BlockRange {
        blocks_of(self.bytes.start, self.bytes.end - self.bytes.start)
    }

    pub fn shares_block_with(&self, other: &Write) -> bool {
        let (own, others) = (self.blocks(), other.blocks());
        own.start < others.end && others.start < own.end
    }

    pub fn is_begun(&self) -> bool {
        self.rest != self.blocks()
    }

    pub fn is_numbered(&self) -> bool {
        self.rest.is_empty()
    }

    /// The blocks of the rest that it covers only in part.
    pub fn partial_blocks(&self) -> impl Iterator<Item = BlockAddr> {
        let edges = [self.bytes.start, self.bytes.end].into_iter().filter(|edge| !edge.is_multiple_of(BLOCK));
        edges.map(|edge| edge / BLOCK).filter(|addr| self.rest.contains(addr))
    }

    /// The next block, if the write needs its old content.
    pub fn needs_base(&self) -> Option<BlockAddr> {
        self.partial_blocks().find(|addr| *addr == self.rest.start)
    }

    /// Whether it replaces all that a disk of this size has of the block.
    pub fn covers_last(&self, addr: BlockAddr, size_bytes: u64) -> bool {
        self.bytes.start <= addr * BLOCK && self.bytes.end == size_bytes
    }

    /// Takes the next block, or the next run of zeros. `base` must be given if it is needed.
    pub fn take_next(&mut self, base: Option<&Block>) -> (BlockRange, Block) {
        assert_eq!(base.is_some(), self.needs_base().is_some());
        let start = self.rest.start;
        let block = self.onto(start, base.unwrap_or(&Block::ZERO));
        self.rest.start = match self.data {
            Data::Zeros(..) if base.is_none() => self.bytes.end / BLOCK,
            _ => start + 1,
        };
        (start..self.rest.start, block)
    }

    /// What the block at this address becomes.
    fn onto(&self, addr: BlockAddr, base: &Block) -> Block {
        let covered = self.bytes.start.max(addr * BLOCK)..self.bytes.end.min((addr + 1) * BLOCK);
        let from = |origin: u64| (covered.start - origin) as usize..(covered.end - origin) as usize;
        let patched = |patch: &[u8]| {
            let mut bytes = **base;
            bytes[from(addr * BLOCK)].copy_from_slice(patch);
            Block::new(&bytes)
        };
        match &self.data {
            Data::Blocks(blocks) => blocks[(addr - self.bytes.start / BLOCK) as usize].clone(),
            Data::Bytes(bytes) => patched(&bytes[from(self.bytes.start)]),
            Data::Zeros(_, zeros) if base.is_zero() => zeros.clone(),
            Data::Zeros(_, zeros) => match patched(&zeros[from(addr * BLOCK)]) {
                block if block.is_zero() => zeros.clone(),
                block => block,
            },
        }
    }

    /// Whether it would leave these blocks as they are (A5).
    pub fn leaves_unchanged(&self, start: BlockAddr, blocks: &[Block]) -> bool {
        (start..).zip(blocks).all(|(addr, block)| self.onto(addr, block) == *block)
    }
}
