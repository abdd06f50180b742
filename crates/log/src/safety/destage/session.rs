//! This host's session at the array (R12), and its writes that may yet land (R6).

use crate::interface::etcd::{EtcdOp, EtcdReply};
use crate::interface::io::{Caller, DestageOp, Io, OpKind};
use blockpool_block::{
    ArrayError, ArrayOp, ArrayReply, ArrayResult, DiskId, Incarnation, Map, SessionId, Set, Time, VolumeId,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    None,
    Recording(SessionId),
    Usable(SessionId),
    Fencing(SessionId),
    Forgetting(SessionId),
}

/// Asks whether etcd answers, before a session is given up that other disks still use.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Probe {
    None,
    Sent,
    /// The next waits for a tick.
    Failed,
    Answered,
}

/// Why a volume may not be written through the present session.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Doubt {
    /// A flush has failed, and the array is being told that nothing relies on the writes before it.
    ForgettingFlush,
    /// A flush has failed, so writes may be lost. None can land any more.
    Flush,
    /// A write may yet land.
    Write,
}

/// Counts the moments at which a host's array may have been exchanged for an earlier copy (R25).
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Mount {
    pub remounts: u64,
    /// A renewal counts too if it keeps the session.
    pub sessions: u64,
}

pub(crate) struct Session {
    me: Incarnation,
    mount: Mount,
    remounted_at: Option<Time>,
    state: State,
    /// A call to etcd or the array is under way.
    calling: bool,
    /// The last call failed, so the next waits for a tick.
    resting: bool,
    /// The host is leaving, so the session is ended and no other is opened.
    closing: bool,
    /// How many writes to each disk have had no answer.
    in_flight: Map<(DiskId, VolumeId), usize>,
    /// The volumes of disks that have a write or a flush of unknown outcome in the present session.
    unknown: Map<(DiskId, VolumeId), Doubt>,
    /// A write has failed since the last renewal, and is over.
    has_failed_write: bool,
    /// The present session is known to have ended, although no write has shown that.
    has_ended: bool,
    probe: Probe,
    /// A change of session is due or under way, and etcd has failed the last call for it.
    lacks_etcd: bool,
    /// Which volumes the present session has written, and for which disks.
    written: Set<(DiskId, VolumeId)>,
    lingering: Vec<Lingering>,
}

/// An earlier session that is closed, but can't be fenced while its writes to some volumes hang. It stays recorded,
/// and holds up only the disks that those writes are for.
struct Lingering {
    session: SessionId,
    may_land: Set<(DiskId, VolumeId)>,
    calling: bool,
    resting: bool,
}

impl Session {
    pub fn new(me: Incarnation) -> Session {
        let (in_flight, unknown, written, lingering) = Default::default();
        Session {
            me,
            mount: Mount::default(),
            remounted_at: None,
            state: State::None,
            calling: false,
            resting: false,
            closing: false,
            in_flight,
            unknown,
            has_failed_write: false,
            has_ended: false,
            probe: Probe::None,
            lacks_etcd: false,
            written,
            lingering,
        }
    }

    /// Open and recorded. A disk must still confirm its ownership before it writes through it.
    pub fn usable(&self) -> Option<SessionId> {
        if let State::Usable(session) = self.state { Some(session) } else { None }
    }

    pub fn mount(&self) -> Mount {
        self.mount
    }

    pub fn handle_remount(&mut self, now: Time) {
        self.mount.remounts += 1;
        self.remounted_at = Some(now);
    }

    /// Whether the array has not been mounted anew since that time. None stands for a time that may be any age.
    pub fn has_same_mount_since(&self, time: Option<Time>) -> bool {
        self.remounted_at.is_none_or(|remounted_at| time.is_some_and(|time| remounted_at < time))
    }

    /// Whether none of this host's writes to the disk can still land.
    pub fn is_quiet(&self, disk: DiskId) -> bool {
        self.may_land().all(|(written_for, _)| *written_for != disk)
    }

    /// The same for just one of the volumes that the disk uses, apart from this many writes that a pass still awaits.
    pub fn is_quiet_on(&self, disk: DiskId, volume: VolumeId, awaited_writes: usize) -> bool {
        let target = (disk, volume);
        let is_in_doubt = self.unknown.contains_key(&target) || self.lingering_writes().any(|it| *it == target);
        !is_in_doubt && self.in_flight.get(&target).is_none_or(|count| *count <= awaited_writes)
    }

    /// Whether the volume can't be written before there is a new session, and etcd doesn't answer for that.
    pub fn awaits_etcd(&self, disk: DiskId, volume: VolumeId) -> bool {
        self.lacks_etcd
            && match self.state {
                State::Usable(_) => self.unknown.get(&(disk, volume)) == Some(&Doubt::Write),
                State::Recording(_) => true,
                State::None | State::Fencing(_) | State::Forgetting(_) => false,
            }
    }

    /// Whether a write to the disk has outlasted its session.
    pub fn lingers_for(&self, disk: DiskId) -> bool {
        self.lingering_writes().any(|(written_for, _)| *written_for == disk)
    }

    fn may_land(&self) -> impl Iterator<Item = &(DiskId, VolumeId)> {
        self.in_flight.keys().chain(self.unknown.keys()).chain(self.lingering_writes())
    }

    fn lingering_writes(&self) -> impl Iterator<Item = &(DiskId, VolumeId)> {
        let mut sessions = self.lingering.as_slice();
        if planted!(IgnoreLingeringSession) {
            sessions = &[];
        }
        sessions.iter().flat_map(|earlier| &earlier.may_land)
    }

    pub fn write_sent(&mut self, disk: DiskId, volume: VolumeId) {
        debug_assert!(self.usable().is_some(), "only a recorded session writes (R12)");
        self.written.insert((disk, volume));
        *self.in_flight.entry((disk, volume)).or_default() += 1;
    }

    pub fn write_ended(&mut self, disk: DiskId, volume: VolumeId) {
        debug_assert!(self.in_flight.contains_key(&(disk, volume)), "each write ends once");
        match self.in_flight.get_mut(&(disk, volume)) {
            Some(count) if *count > 1 => *count -= 1,
            _ => drop(self.in_flight.remove(&(disk, volume))),
        }
    }

    /// The disk does not write that volume again until the session has been fenced. Other disks may go on using it.
    pub fn outcome_unknown(&mut self, DestageOp { disk, volume, session, kind, .. }: DestageOp) {
        if planted!(RewriteWithoutFence) {
            return;
        }
        if [State::Usable(session), State::Fencing(session)].contains(&self.state) {
            let doubt = if kind == OpKind::Flush { Doubt::Flush } else { Doubt::Write };
            self.unknown.entry((disk, volume)).and_modify(|known| *known = doubt.max(*known)).or_insert(doubt);
        }
    }

    /// Without etcd there is no next session. A volume that has only failed a flush needs no fence, and so goes on in this
    /// one (R31). Call only while no pass could count on an earlier write to the volume.
    pub fn forget_failed_flush(&mut self, io: &mut Io, disk: DiskId, volume: VolumeId) {
        if let Some(session) = self.usable().filter(|_| self.lacks_etcd)
            && let Some(doubt @ Doubt::Flush) = self.unknown.get_mut(&(disk, volume))
        {
            *doubt = Doubt::ForgettingFlush;
            io.array(Caller::FailedFlush(disk, volume, session), ArrayOp::ForgetFailedFlush { session, volume });
        }
    }

    pub fn handle_flush_forgotten(&mut self, disk: DiskId, volume: VolumeId, session: SessionId) {
        if self.usable() == Some(session) && self.unknown.get(&(disk, volume)) == Some(&Doubt::ForgettingFlush) {
            self.unknown.remove(&(disk, volume));
            self.lacks_etcd &= !self.unknown.is_empty();
            self.write_failed();
        }
    }

    /// The write can't land any more, so it needs no fence. The array is checked all the same (R25).
    pub fn write_failed(&mut self) {
        self.has_failed_write = true;
    }

    /// A session that has ended with no write in doubt is exchanged like a spoiled one, as soon as etcd answers.
    pub fn handle_end(&mut self, session: SessionId) {
        self.has_ended |= self.usable() == Some(session);
        if !self.unknown.is_empty() {
            self.give_up(session);
        }
    }

    fn is_spoiled(&self) -> bool {
        self.has_ended || !self.unknown.is_empty()
    }

    /// Whether to call [`Session::renew`] once the passes have ended.
    ///
    /// The next session is of no use until etcd has recorded it, so a spoiled one is kept for the other volumes until etcd
    /// answers. That doesn't hold if a disk in doubt has left this host: its next owner waits for the fence.
    pub fn wants_renewal(&mut self, io: &mut Io, is_owned: impl Fn(DiskId) -> bool) -> bool {
        if self.usable().is_none() {
            return false;
        } else if !self.is_spoiled() {
            return self.has_failed_write;
        } else if self.probe == Probe::Answered || self.unknown.keys().any(|(disk, _)| !is_owned(*disk)) {
            return true;
        }
        if self.probe == Probe::None {
            io.etcd(Caller::Renewal, EtcdOp::ListSessions { hosts: vec![self.me] });
            self.probe = Probe::Sent;
        }
        false
    }

    /// True if the session can be renewed now.
    pub fn handle_probe(&mut self, reply: &EtcdReply) -> bool {
        let is_wanted = self.usable().is_some() && self.is_spoiled();
        if is_wanted {
            self.lacks_etcd = !matches!(reply, EtcdReply::Sessions(_));
        }
        self.probe = if is_wanted && !self.lacks_etcd { Probe::Answered } else { Probe::Failed };
        self.probe == Probe::Answered
    }

    /// Makes every owner check the array again. The session is exchanged only if it has ended, or a disk is waiting for its fence.
    pub fn renew(&mut self) {
        self.has_failed_write = false;
        match self.usable().filter(|_| self.is_spoiled()) {
            Some(session) => self.give_up(session),
            None => self.mount.sessions += 1,
        }
    }

    /// Fences the session, if it is still the present one, and then opens another.
    pub fn give_up(&mut self, session: SessionId) {
        if self.state == State::Usable(session) {
            (self.state, self.has_ended) = (State::Fencing(session), false);
            if self.probe == Probe::Answered {
                self.probe = Probe::None;
            }
        }
    }

    /// A host that leaves fences itself, so that nobody else has to. True once that is done.
    pub fn close(&mut self) -> bool {
        self.closing = true;
        self.state == State::None && !self.calling && self.lingering.is_empty()
    }

    pub fn stay_open(&mut self) {
        self.closing = false;
    }

    pub fn tick(&mut self) {
        self.resting = false;
        if self.probe == Probe::Failed {
            self.probe = Probe::None;
        }
        self.lingering.iter_mut().for_each(|earlier| earlier.resting = false);
    }

    pub fn step(&mut self, io: &mut Io) {
        if let (true, State::Usable(session)) = (self.closing, self.state) {
            self.give_up(session);
        }
        for earlier in self.lingering.iter_mut().filter(|earlier| !earlier.calling && !earlier.resting) {
            io.array(Caller::Lingering(earlier.session), ArrayOp::Fence { session: earlier.session });
            earlier.calling = true;
        }
        if self.calling || self.resting {
            return;
        }
        let host = self.me;
        match self.state {
            State::Usable(_) => return,
            State::None if self.closing => return,
            State::None => io.array(Caller::Session, ArrayOp::OpenSession),
            State::Recording(session) => io.etcd(Caller::Session, EtcdOp::RecordSession { host, session }),
            State::Fencing(session) => io.array(Caller::Session, ArrayOp::Fence { session }),
            State::Forgetting(session) => io.etcd(Caller::Session, EtcdOp::ForgetSession { host, session }),
        };
        self.calling = true;
    }

    pub fn handle_array(&mut self, result: ArrayResult) {
        self.calling = false;
        match (self.state, result) {
            (State::None, Ok(ArrayReply::Session(session))) => {
                self.state = State::Recording(session);
                self.mount.sessions += 1;
                if planted!(SessionNotRecorded) {
                    self.state = State::Usable(session);
                }
            }
            (State::Fencing(session), Ok(_)) => {
                self.unknown.clear();
                self.written.clear();
                self.state = State::Forgetting(session);
            }
            (State::Fencing(session), Err(ArrayError::StillWriting { volumes: Some(volumes) })) => {
                self.unknown.clear();
                let may_land = self.written.drain().filter(|(_, volume)| volumes.contains(volume)).collect();
                self.lingering.push(Lingering { session, may_land, calling: false, resting: true });
                self.state = State::None;
            }
            _ => self.resting = true,
        }
    }

    pub fn handle_lingering(&mut self, io: &mut Io, session: SessionId, result: ArrayResult) {
        let Some(index) = self.lingering.iter().position(|earlier| earlier.session == session) else { return };
        let earlier = &mut self.lingering[index];
        (earlier.calling, earlier.resting) = (false, true);
        match result {
            Ok(_) => {
                self.lingering.remove(index);
                io.etcd(Caller::Nobody, EtcdOp::ForgetSession { host: self.me, session });
            }
            Err(ArrayError::StillWriting { volumes: Some(volumes) }) => {
                earlier.may_land.retain(|(_, volume)| volumes.contains(volume));
            }
            Err(_) => {}
        }
    }

    /// True if a session has just become usable.
    pub fn handle_etcd(&mut self, reply: &EtcdReply) -> bool {
        (self.calling, self.lacks_etcd) = (false, !matches!(reply, EtcdReply::Done));
        match (self.state, reply) {
            (State::Recording(session), EtcdReply::Done) => self.state = State::Usable(session),
            // Nothing was written through it, and etcd must not keep a leaving host.
            (State::Recording(session), _) if self.closing => self.state = State::Fencing(session),
            // A fenced session that stays recorded only costs someone a needless fence.
            (State::Forgetting(_), _) => self.state = State::None,
            _ => self.resting = true,
        }
        self.usable().is_some()
    }
}
