//! The logs that a host holds without serving them: a peer's (S1), and sealed ones (S5).

use super::log::{Log, Piece, Unheld, to_store};
use super::shared::Shared;
use crate::interface::message::{Holding, LogId, Writes};
use crate::runtime::io::Task;
use blockpool_block::{Incarnation, Time};
use blockpool_store::{NeedlessSpares, Position, Spare};
use std::time::Duration;

/// A sealed holder leaves a taker this long to show progress, before it takes over itself (D7).
const PATIENCE: Duration = Duration::from_millis(1000);
/// Each holder waits this much longer than the one before it, so that they don't all try at once.
const TURN: Duration = Duration::from_millis(400);
/// A rescue that takes longer, as on a full array, no longer holds up the disk's takeover.
const RESCUE_FIRST_FOR: Duration = Duration::from_secs(5);

pub(crate) struct Mirror {
    id: LogId,
    pub owner: Incarnation,
    /// Its place among the holders. The owner's is 0.
    rank: u8,
    term: u64,
    mark: Position,
    /// The last piece that the mark has.
    logged_through: u64,
    /// It holds every piece up to this one, and no other.
    through: u64,
    pub log: Log,
    /// See [`Sealed::has_new_write`].
    has_new_write: bool,
    /// How many spare copies it has begun (S16).
    spares: u32,
    spared: Option<Spared>,
    /// The last piece of the newest copy that it has begun, until the mark has that.
    begun_through: Option<u64>,
    /// They have yet to be deleted.
    pub needless: Option<NeedlessSpares>,
}

/// The newest spare copy that is on the array.
struct Spared {
    position: Position,
    mark: Position,
    through: u64,
    begun_at: Time,
}

impl Mirror {
    pub fn open(shared: &Shared, id: LogId, owner: Incarnation, (mark, rank): (Position, u8)) -> Mirror {
        let term = shared.accounts.borrow_mut().open(&shared.io, owner, id);
        let (log, spared, begun_through, needless) = Default::default();
        Mirror {
            id,
            owner,
            rank,
            term,
            mark,
            logged_through: 0,
            through: 0,
            log,
            has_new_write: false,
            spares: 0,
            spared,
            begun_through,
            needless,
        }
    }

    pub fn mark(&self) -> Position {
        self.mark
    }

    pub fn holding(&self) -> Holding {
        Holding::Through { sequence: self.through, mark: self.mark, term: self.term }
    }

    /// When it is this peer's turn to take over from an owner that has seemed dead since then.
    pub fn turn_after(&self, dead_since: Time) -> Time {
        dead_since + TURN * self.rank.saturating_sub(1).into()
    }

    pub fn append(&mut self, shared: &Shared, sequence: u64, is_copy: bool, writes: Writes) -> Holding {
        let mut is_next = sequence == self.through + 1;
        if planted!(AppendWithGaps) {
            is_next = sequence > self.through;
        }
        if is_next {
            let memory = &shared.memory;
            let (usage, copy_bytes) = if is_copy { (&memory.copied, self.log.bytes()) } else { (&memory.mirrored, 0) };
            match Piece::receive(shared.io.now(), memory, usage, writes, copy_bytes) {
                Ok(piece) => self.log.append(shared.io.now(), sequence, piece),
                Err(Unheld::LacksBlock) => return Holding::Lacks(sequence),
                Err(Unheld::NoRoom) => return Holding::NoRoom,
                Err(Unheld::Malformed) => return Holding::Refused,
            }
            self.through = sequence;
            self.has_new_write |= !is_copy;
        }
        self.holding()
    }

    /// Only a higher mark makes a log forget (S3).
    pub fn raise_mark(&mut self, position: Position, mut through: u64) {
        if planted!(PeerForgetsAll) {
            through = self.through;
        }
        if position > self.mark && through <= self.through {
            (self.mark, self.logged_through) = (position, through);
            self.log.forget(through);
            if self.begun_through.take_if(|begun| *begun <= through).is_some() {
                self.drop_spares_below(self.spares);
            }
        }
    }

    /// No write that the spare copy lacks is older than this. None if it lacks none.
    pub fn unspared_since(&self) -> Option<Time> {
        let since = self.log.oldest()?.since;
        let Some(spared) = &self.spared else { return Some(since) };
        (spared.through < self.through).then_some(since.max(spared.begun_at))
    }

    pub fn begin_spare(&mut self) -> Spare {
        let mut after = 0;
        if planted!(SpareLacksOlderWrites) {
            after = self.through - 1;
        }
        let (serial, log) = (self.spares, to_store(self.through, self.log.writes_after(after)));
        (self.spares, self.begun_through) = (serial.saturating_add(1), Some(self.through));
        Spare { epoch: self.id.epoch, holder: self.rank, serial, mark: self.mark, log }
    }

    /// Whether the mark lacks a write of the copy that was begun last.
    pub fn needs_spare(&self) -> bool {
        self.begun_through.is_some()
    }

    pub fn end_spare(&mut self, spare: &Spare, position: Position, begun_at: Time) {
        self.spared = Some(Spared { position, mark: spare.mark, through: spare.log.sequence, begun_at });
        self.drop_spares_below(if self.needs_spare() { spare.serial } else { self.spares });
    }

    fn drop_spares_below(&mut self, below: u32) {
        self.needless =
            (below > 0).then_some(NeedlessSpares { epoch: self.id.epoch, holder: self.rank, from: 0, below });
    }

    pub fn seal(self, shared: &Shared) -> Sealed {
        let mut leased_until = shared.accounts.borrow_mut().revoke(self.owner, self.id);
        if planted!(SealSkipsLease) {
            leased_until = Time::default();
        }
        let since = self.log.oldest().map(|cut| cut.since);
        let spare = match self.spared {
            Some(it) if it.through == self.through && it.mark == self.mark => SpareCopy::OfAll(it.position),
            Some(it) if it.through > self.logged_through => SpareCopy::OfSome,
            _ => SpareCopy::None,
        };
        let pieces = self.log.into_pieces(shared.memory.piece_writes, shared.memory.cut_writes);
        let has_new_write = self.has_new_write;
        Sealed {
            leased_until,
            has_new_write,
            spare,
            ..Sealed::new(shared.io.now(), self.rank, self.mark, pieces, since)
        }
    }
}

/// It takes no more writes or marks.
pub(crate) struct Sealed {
    pub rank: u8,
    pub mark: Position,
    /// With those that had not committed.
    pub pieces: Vec<Piece>,
    /// The log has had a write that it didn't inherit, which may be below the mark by now (A2).
    pub has_new_write: bool,
    pub oldest_write: Time,
    /// The log must not be used before this.
    pub leased_until: Time,
    pub sealed_at: Time,
    /// If the head is still the same then, this holder takes over.
    pub take_over_at: Time,
    pub rescue: Rescue,
    pub spare: SpareCopy,
    /// It is a stopping owner's, whose N + 1 peers have been told.
    pub is_handed_over: bool,
}

/// What a sealed peer's spare copy has of the writes above its mark (S16).
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SpareCopy {
    None,
    OfSome,
    OfAll(Position),
}

pub(crate) enum Rescue {
    NotBegun,
    Writing {
        _task: Task,
    },
    /// The file is now the mark, and there are no pieces (S9).
    Done,
    /// The same, but exports leave it out until this host stops.
    Interim {
        _task: Task,
    },
}

impl Sealed {
    pub fn new(now: Time, rank: u8, mark: Position, mut pieces: Vec<Piece>, oldest_write: Option<Time>) -> Sealed {
        pieces.retain(|piece| !piece.entries().is_empty());
        let (oldest_write, rescue) = (oldest_write.unwrap_or(now), Rescue::NotBegun);
        let mut sealed = Sealed {
            rank,
            mark,
            pieces,
            has_new_write: false,
            oldest_write,
            leased_until: now,
            sealed_at: now,
            take_over_at: now,
            rescue,
            spare: SpareCopy::None,
            is_handed_over: false,
        };
        sealed.wait_for_taker(now);
        sealed
    }

    /// A new epoch would void the spare copy, so that has to become a rescue first (S16).
    pub fn needs_rescue_first(&self) -> bool {
        self.spare != SpareCopy::None && !self.pieces.is_empty()
    }

    /// When a taker may have the log.
    pub fn ready_at(&self) -> Time {
        match self.needs_rescue_first() {
            true => self.leased_until.max(self.sealed_at + RESCUE_FIRST_FOR),
            false => self.leased_until,
        }
    }

    pub fn wait_for_taker(&mut self, now: Time) {
        self.take_over_at = now + PATIENCE + TURN * self.rank.into();
    }
}
