//! Decides whether a disk's next write may be numbered now, or must wait for room.

use super::inheritance::Inheritance;
use super::limits::LOG_ENTRIES;
use super::memory::Memory;
use super::throttle::{BufferLoad, Throttle};
use super::trims::{self, TrimPace};
use super::usage::LogSize;
use crate::interface::client::Throttled;
use crate::interface::io::Io;
use blockpool_block::{DiskId, Time};
use std::time::Duration;

/// A disk that was slowed this recently still counts among the heavy writers.
const HEAVY_FOR: Duration = Duration::from_millis(1500);

/// The limits on writing that all of a host's disks share.
pub(crate) struct Backpressure {
    pub throttle: Throttle,
    trim_pace: TrimPace,
}

impl Backpressure {
    pub fn new() -> Backpressure {
        Backpressure { throttle: Throttle::default(), trim_pace: TrimPace::for_numbering() }
    }
}

/// The state of a disk that wants to number one more piece of a write.
pub(crate) struct Applicant {
    pub is_trim: bool,
    /// Its log, with the writes that are not yet committed.
    pub size: LogSize,
    pub has_peers: bool,
    /// Its dirty data can't be expected to drain.
    pub is_stuck: bool,
    /// It is in write-through mode, and blocks from an earlier epoch are still dirty. A new write would be answered only
    /// after those, and each move of the disk would add to them.
    pub is_behind_backlog: bool,
}

/// Allows one piece to be numbered.
pub(crate) struct Permit {
    is_trim: bool,
    /// If the disk is being slowed, how long it must then pause for each byte.
    seconds_per_byte: Option<f64>,
}

/// One disk's history as a writer.
pub(crate) struct Admission {
    disk: DiskId,
    inheritance: Inheritance,
    /// Why the write at the head of its queue waits.
    throttled: Option<Throttled>,
    /// Only its own destage can let its writer go on.
    is_stopped_by_own_log: bool,
    paused_until: Time,
    slowed_at: Option<Time>,
    /// What it has numbered, halved at every tick.
    recent_bytes: f64,
}

impl Admission {
    /// `inherited_bytes` is the size of the log that the takeover gathered.
    pub fn new(disk: DiskId, inherited_bytes: usize) -> Admission {
        Admission {
            disk,
            inheritance: Inheritance::new(inherited_bytes),
            throttled: None,
            is_stopped_by_own_log: false,
            paused_until: Time::default(),
            slowed_at: None,
            recent_bytes: 0.0,
        }
    }

    pub fn throttled(&self) -> Option<Throttled> {
        self.throttled
    }

    pub fn is_stopped_by_own_log(&self) -> bool {
        self.is_stopped_by_own_log
    }

    pub fn is_heavy_writer(&self, now: Time) -> bool {
        self.slowed_at.is_some_and(|at| now.since(at) < HEAVY_FOR)
    }

    pub fn recent_bytes(&self) -> f64 {
        self.recent_bytes
    }

    pub fn tick(&mut self) {
        self.recent_bytes /= 2.0;
    }

    /// Forgets why the disk last had to wait. Call before trying its queue again.
    pub fn retry(&mut self) {
        (self.throttled, self.is_stopped_by_own_log) = (None, false);
    }

    /// None if the disk must wait. `has_credit` says whether every peer has granted room, and is asked last.
    pub fn admit(
        &mut self,
        io: &mut Io,
        memory: &Memory,
        backpressure: &Backpressure,
        applicant: &Applicant,
        has_credit: impl FnOnce() -> bool,
    ) -> Option<Permit> {
        let trims_resume_at = backpressure.trim_pace.ready_at();
        if applicant.is_trim && io.now() < trims_resume_at {
            io.set_alarm(trims_resume_at, self.disk);
            return None;
        }
        let admitted = self.check_own_log(memory, applicant).and_then(|()| {
            let seconds_per_byte = self.check_host(io, memory, &backpressure.throttle, applicant)?;
            has_credit().then_some(Permit { is_trim: applicant.is_trim, seconds_per_byte }).ok_or(Throttled::PeerFull)
        });
        self.throttled = admitted.as_ref().err().copied();
        admitted.ok()
    }

    fn check_own_log(&mut self, memory: &Memory, applicant: &Applicant) -> Result<(), Throttled> {
        if !applicant.has_peers {
            return Err(Throttled::NoPeers);
        }
        // The throttle leaves an inherited log out of its count. Without this limit, the log of a disk that keeps
        // moving could outgrow every host's memory.
        let inherited_bytes = self.inheritance.bytes().saturating_sub(memory.limits().piece_bytes);
        let is_too_large = applicant.size.bytes() >= memory.own_limit_bytes().max(inherited_bytes);
        let has_too_many_entries = applicant.size.entries >= LOG_ENTRIES;
        self.is_stopped_by_own_log = is_too_large || has_too_many_entries || applicant.is_behind_backlog;
        if self.is_stopped_by_own_log {
            return Err(Throttled::BuffersFull);
        }
        if applicant.is_trim && applicant.size.zeros() >= trims::most_blocks(memory.limits()) {
            return Err(Throttled::HeavyWriter);
        }
        Ok(())
    }

    /// Returns the pause for each byte, if the disk is being slowed.
    fn check_host(
        &mut self,
        io: &mut Io,
        memory: &Memory,
        throttle: &Throttle,
        applicant: &Applicant,
    ) -> Result<Option<f64>, Throttled> {
        let load = BufferLoad {
            limit_bytes: memory.own_limit_bytes(),
            host_bytes: memory.own_bytes(),
            disk_bytes: applicant.size.bytes(),
            is_inherited: self.inheritance.bytes() > 0,
            is_stuck: applicant.is_stuck,
        };
        let admitted = throttle.admit(io.now(), self.paused_until, &load);
        if admitted != Ok(None) {
            self.slowed_at = Some(io.now());
        }
        if admitted == Err(Throttled::HeavyWriter) {
            io.set_alarm(self.paused_until, self.disk);
        }
        let seconds_per_byte = admitted?;
        // A host with nothing to destage can't win its reserve back by waiting.
        let must_restore_reserve = !memory.has_reserve() && load.host_bytes > 0;
        if must_restore_reserve { Err(Throttled::BuffersFull) } else { Ok(seconds_per_byte) }
    }

    /// A piece of this size has been numbered.
    pub fn spend(&mut self, now: Time, backpressure: &mut Backpressure, permit: Permit, size: LogSize) {
        self.recent_bytes += size.bytes() as f64;
        if permit.is_trim {
            backpressure.trim_pace.spend(now, size.entries);
        }
        if let Some(seconds_per_byte) = permit.seconds_per_byte {
            self.paused_until = Throttle::pause(now, self.paused_until, seconds_per_byte * size.bytes() as f64);
        }
    }

    /// This much has left the disk's log.
    pub fn drained(&mut self, bytes: usize) {
        self.inheritance.drained(bytes);
    }

    pub fn pass_ended(&mut self) {
        self.inheritance.pass_ended();
    }

    /// The length of the next pass, if it should be a short one because the writer waits behind an inherited log.
    pub fn short_pass(&self, usual_extents: usize) -> Option<usize> {
        let lacks_room = matches!(self.throttled, Some(Throttled::BuffersFull | Throttled::PeerFull));
        self.inheritance.short_pass(usual_extents).filter(|_| lacks_room)
    }
}
