//! Reads one image's boots from its trace volume, and saves them there. Every failure is survived by doing without.

use crate::boot_trace::{self, Boot, Header, SLOTS, Unusable};
use crate::io::Io;
use blockpool_block::{ArrayOp, ArrayReply, ArrayResult, Block, BlockRange, Time, Volume, VolumeId};
use std::time::Duration;

/// The time between two saves doubles from the first to the longest. So a new trace is safe soon, and one that keeps
/// changing costs the array little.
const FIRST_INTERVAL: Duration = Duration::from_secs(1);
const LONGEST_INTERVAL: Duration = Duration::from_secs(20);
/// When the changes have stopped for this long, one part in so many of the interval is enough.
const SETTLE: Duration = Duration::from_millis(300);
const SETTLED_SHARE: u32 = 16;
/// After a failure, as when the image has no trace volume.
const RETRY_AFTER: Duration = Duration::from_secs(300);

enum State {
    /// The slots are read one after the other: first each header, then the newest body that turns out to be whole.
    ReadingHeader {
        slot: u64,
    },
    ReadingBody,
    Idle,
    Saving,
    /// The pool is this host's alone, or a later version of blockpool has written the volume.
    Disabled,
}

pub struct Storage {
    image: VolumeId,
    state: State,
    /// Of the op in flight.
    tag: Option<u64>,
    /// The valid slots whose bodies have not been tried, the newest last.
    headers: Vec<(u64, Header)>,
    /// Of the newest save that is known to be whole.
    generation: u64,
    /// When the first and the latest of the unsaved changes were made.
    unsaved: Option<(Time, Time)>,
    /// When the latest change was made, if it has been saved and [`Storage::poll_settled`] has yet to say so.
    settling: Option<Time>,
    interval: Duration,
    not_before: Time,
}

impl Storage {
    pub fn open(io: &mut Io, image: VolumeId, is_enabled: bool) -> Storage {
        let (tag, headers, generation, unsaved, not_before) = Default::default();
        let mut storage = Storage {
            image,
            state: State::Disabled,
            tag,
            headers,
            generation,
            unsaved,
            settling: None,
            interval: FIRST_INTERVAL,
            not_before,
        };
        if is_enabled {
            storage.read_header(io, 0);
        }
        storage
    }

    pub fn is_loading(&self) -> bool {
        matches!(self.state, State::ReadingHeader { .. } | State::ReadingBody)
    }

    pub fn is_busy(&self) -> bool {
        self.tag.is_some()
    }

    pub fn awaits(&self, tag: u64) -> bool {
        self.tag == Some(tag)
    }

    /// Whether anything will become due by the mere passing of time.
    pub fn needs_tick(&self) -> bool {
        self.awaits_save() || self.settling.is_some()
    }

    /// Is true once, when all changes have been handed to a save and no more have come for a while.
    pub fn poll_settled(&mut self, now: Time) -> bool {
        self.settling.take_if(|latest| now.since(*latest) >= SETTLE).is_some() && self.unsaved.is_none()
    }

    fn awaits_save(&self) -> bool {
        self.unsaved.is_some() && matches!(self.state, State::Idle)
    }

    pub fn note_change(&mut self, now: Time) {
        if now >= self.not_before {
            self.unsaved = Some((self.unsaved.map_or(now, |(first, _)| first), now));
        }
    }

    pub fn is_save_due(&self, now: Time) -> bool {
        let is_due = |(first, latest)| {
            let has_settled = now.since(latest) >= SETTLE;
            now.since(first) >= if has_settled { self.interval / SETTLED_SHARE } else { self.interval }
        };
        self.awaits_save() && self.unsaved.is_some_and(is_due)
    }

    pub fn save(&mut self, io: &mut Io, boots: &[Boot]) {
        self.interval = LONGEST_INTERVAL.min(2 * self.interval);
        self.settling = self.unsaved.map(|(_, latest)| latest);
        let generation = self.generation + 1;
        let blocks = Block::split(&boot_trace::encode(self.image, generation, boots));
        let op = ArrayOp::SaveTrace { image: self.image, start: boot_trace::slot_start(generation), blocks };
        (self.state, self.tag, self.unsaved) = (State::Saving, Some(io.start_array_op(op)), None);
    }

    /// Returns the saved boots, once they have been read.
    pub fn handle_array(&mut self, io: &mut Io, result: ArrayResult) -> Option<Vec<Boot>> {
        self.tag = None;
        let bytes: Vec<u8> = match &result {
            Ok(ArrayReply::Blocks(blocks)) => blocks.iter().map(|block| &block[..]).collect::<Vec<_>>().concat(),
            _ => Vec::new(),
        };
        match std::mem::replace(&mut self.state, State::Idle) {
            State::ReadingHeader { slot } => self.handle_header(io, slot, &bytes),
            State::ReadingBody => {
                let (_, header) = self.headers.pop().expect("the body had a header");
                if let Ok(boots) = boot_trace::decode(self.image, &bytes) {
                    self.generation = header.generation;
                    return Some(boots);
                }
                self.read_newest_body(io);
            }
            State::Saving if result.is_ok() => {
                self.generation = (self.generation + 1).min(u64::MAX - 1);
                io.stats.boot_traces_saved += 1;
            }
            State::Saving => (self.unsaved, self.not_before) = (None, io.now() + RETRY_AFTER),
            State::Idle | State::Disabled => debug_assert!(false, "no op was in flight"),
        }
        None
    }

    fn handle_header(&mut self, io: &mut Io, slot: u64, bytes: &[u8]) {
        match Header::parse(self.image, bytes) {
            Ok(header) => self.headers.push((slot, header)),
            Err(Unusable::Invalid) => {}
            Err(Unusable::UnknownVersion) => return self.state = State::Disabled,
        }
        if slot + 1 < SLOTS {
            return self.read_header(io, slot + 1);
        }
        self.headers.sort_by_key(|(_, header)| header.generation);
        self.read_newest_body(io);
    }

    fn read_header(&mut self, io: &mut Io, slot: u64) {
        let start = boot_trace::slot_start(slot);
        self.read(io, State::ReadingHeader { slot }, start..start + 1);
    }

    fn read_newest_body(&mut self, io: &mut Io) {
        if let Some(&(slot, header)) = self.headers.last() {
            let start = boot_trace::slot_start(slot);
            self.read(io, State::ReadingBody, start..start + header.blocks());
        }
    }

    fn read(&mut self, io: &mut Io, state: State, range: BlockRange) {
        let op = ArrayOp::Read { volume: Volume::boot_trace(self.image), range };
        (self.state, self.tag) = (state, Some(io.start_array_op(op)));
    }
}
