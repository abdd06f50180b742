//! This host's session at the array (R12), and its writes that may yet land (R6).

use crate::calls::{Caller, Calls};
use crate::{EtcdOp, EtcdReply};
use blockpool_block::{ArrayOp, ArrayReply, ArrayResult, DiskId, Incarnation, Map, SessionId, Set};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    None,
    Recording(SessionId),
    Usable(SessionId),
    Fencing(SessionId),
    Forgetting(SessionId),
}

pub(crate) struct Session {
    me: Incarnation,
    state: State,
    calling: bool,
    /// The last call failed, so the next waits for a tick.
    resting: bool,
    closing: bool,
    in_flight: Map<DiskId, usize>,
    /// Disks with a write or a flush of unknown outcome in the present session.
    unknown: Set<DiskId>,
}

impl Session {
    pub fn new(me: Incarnation) -> Session {
        let (in_flight, unknown) = Default::default();
        Session { me, state: State::None, calling: false, resting: false, closing: false, in_flight, unknown }
    }

    /// Open and recorded. A disk must still confirm its ownership before it writes through it.
    pub fn usable(&self) -> Option<SessionId> {
        if let State::Usable(session) = self.state { Some(session) } else { None }
    }

    /// Whether none of this host's writes to the disk can still land.
    pub fn is_quiet(&self, disk: DiskId) -> bool {
        !self.in_flight.contains_key(&disk) && !self.unknown.contains(&disk)
    }

    pub fn write_sent(&mut self, disk: DiskId) {
        *self.in_flight.entry(disk).or_default() += 1;
    }

    pub fn write_ended(&mut self, disk: DiskId) {
        match self.in_flight.get_mut(&disk) {
            Some(count) if *count > 1 => *count -= 1,
            _ => drop(self.in_flight.remove(&disk)),
        }
    }

    /// The disk is not written again until the session has been fenced. Other disks may go on using it.
    pub fn outcome_unknown(&mut self, disk: DiskId, session: SessionId) {
        if planted!(RewriteWithoutFence) {
            return;
        }
        if [State::Usable(session), State::Fencing(session)].contains(&self.state) {
            self.unknown.insert(disk);
        }
    }

    /// The usable session, if a disk is waiting for it to be fenced.
    pub fn spoiled(&self) -> Option<SessionId> {
        self.usable().filter(|_| !self.unknown.is_empty())
    }

    /// Fences the session, if it is still the present one, and then opens another.
    pub fn give_up(&mut self, session: SessionId) {
        if self.state == State::Usable(session) {
            self.state = State::Fencing(session);
        }
    }

    /// A host that leaves fences itself, so that nobody else has to. True once that is done.
    pub fn close(&mut self) -> bool {
        self.closing = true;
        self.state == State::None && !self.calling
    }

    pub fn stay_open(&mut self) {
        self.closing = false;
    }

    pub fn tick(&mut self) {
        self.resting = false;
    }

    pub fn step(&mut self, calls: &mut Calls) {
        if let (true, State::Usable(session)) = (self.closing, self.state) {
            self.give_up(session);
        }
        if self.calling || self.resting {
            return;
        }
        let host = self.me;
        match self.state {
            State::Usable(_) => return,
            State::None if self.closing => return,
            State::None => calls.array(Caller::Session, ArrayOp::OpenSession),
            State::Recording(session) => calls.etcd(Caller::Session, EtcdOp::RecordSession { host, session }),
            State::Fencing(session) => calls.array(Caller::Session, ArrayOp::Fence { session }),
            State::Forgetting(session) => calls.etcd(Caller::Session, EtcdOp::ForgetSession { host, session }),
        };
        self.calling = true;
    }

    pub fn handle_array(&mut self, result: ArrayResult) {
        self.calling = false;
        match (self.state, result) {
            (State::None, Ok(ArrayReply::Session(session))) if planted!(SessionNotRecorded) => {
                self.state = State::Usable(session)
            }
            (State::None, Ok(ArrayReply::Session(session))) => self.state = State::Recording(session),
            (State::Fencing(session), Ok(_)) => {
                self.unknown.clear();
                self.state = State::Forgetting(session);
            }
            _ => self.resting = true,
        }
    }

    /// True if a session has just become usable.
    pub fn handle_etcd(&mut self, reply: &EtcdReply) -> bool {
        self.calling = false;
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
