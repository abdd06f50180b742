//! An array that can't fence, as a shared mount can't. A session ends only if its holder gives it up, or is
//! reported off. A mark that says that it is fenced is believed, and stops no write.

use super::{Cluster, Event, machine_of};
use crate::queue::{MILLISECOND, Nanos};
use blockpool_block::{ArrayError, ArrayReply, ArrayResult, Incarnation, Map, SessionId, Set, VolumeId};
use blockpool_host::Input;
use std::collections::BTreeMap;

const LOOK_EVERY: Nanos = 200 * MILLISECOND;
/// The holder's grace. It is far shorter than in the daemon, so that a holder is found silent in short faults.
const LOOKS: u32 = 5;

#[derive(Default)]
pub(super) struct Mount {
    holders: Map<SessionId, Incarnation>,
    marked: Set<SessionId>,
    /// Sessions that take no new writes, although those on their way still land.
    closed: Set<SessionId>,
    on_their_way: BTreeMap<(SessionId, VolumeId), usize>,
}

/// One host waits for another to give a session up.
pub(super) struct Request {
    asker: Incarnation,
    tag: u64,
    session: SessionId,
    looks: u32,
}

impl Mount {
    pub fn opened(&mut self, session: SessionId, holder: Incarnation) {
        self.holders.insert(session, holder);
    }

    pub fn mark(&mut self, session: SessionId) {
        self.marked.insert(session);
    }

    pub fn is_closed(&self, session: SessionId) -> bool {
        self.closed.contains(&session)
    }

    pub fn write_sent(&mut self, write: (SessionId, VolumeId)) {
        *self.on_their_way.entry(write).or_default() += 1;
    }

    pub fn write_ended(&mut self, write: (SessionId, VolumeId)) {
        self.on_their_way.entry(write).and_modify(|count| *count -= 1);
        self.on_their_way.retain(|_, count| *count > 0);
    }

    /// Gives the volumes that the session can still change.
    pub fn close(&mut self, session: SessionId) -> Vec<VolumeId> {
        self.closed.insert(session);
        self.on_their_way.keys().filter(|(of, _)| *of == session).map(|(_, volume)| *volume).collect()
    }

    pub fn holder(&self, session: SessionId) -> Option<Incarnation> {
        self.holders.get(&session).copied()
    }
}

impl Cluster {
    pub(super) fn ask_to_give_up(&mut self, asker: Incarnation, tag: u64, session: SessionId) {
        self.look_for_answer(Request { asker, tag, session, looks: 0 });
    }

    /// Time in which the asker can't use the mount is not held against the holder.
    pub(super) fn look_for_answer(&mut self, mut request: Request) {
        let Some(holder) = self.mount.holder(request.session).map(machine_of) else { return };
        if self.can_use_mount(machine_of(request.asker)) {
            request.looks += 1;
            if let Some(result) = self.answer_on_mount(holder, &request) {
                let Request { asker, tag, .. } = request;
                return self.events.push(self.now, Event::Input(asker, Input::Array { tag, result }));
            }
        }
        if self.is_alive(request.asker) {
            self.events.push(self.now + LOOK_EVERY, Event::Mount(request));
        }
    }

    /// A later incarnation answers for an earlier one.
    fn answer_on_mount(&mut self, holder: usize, request: &Request) -> Option<ArrayResult> {
        if self.mount.marked.contains(&request.session) {
            Some(Ok(ArrayReply::Done))
        } else if request.looks > LOOKS && self.is_reported_off(holder) {
            self.array.end_session(request.session);
            self.mount.mark(request.session);
            Some(Ok(ArrayReply::Done))
        } else if !self.can_use_mount(holder) {
            (request.looks > LOOKS).then_some(Err(ArrayError::Silent))
        } else if self.dice.percent(self.weather.hung_writes) {
            let volumes = self.dice.percent(50).then(|| self.mount.close(request.session));
            Some(Err(ArrayError::StillWriting { volumes }))
        } else {
            self.array.end_session(request.session);
            self.mount.mark(request.session);
            Some(Ok(ArrayReply::Done))
        }
    }

    /// By the fence agent or the operator. A machine without a process counts as off, and its writes end with that.
    fn is_reported_off(&mut self, machine: usize) -> bool {
        self.machines[machine].incarnation().is_none() && !self.dice.percent(self.weather.missed_reports)
    }

    fn can_use_mount(&self, machine: usize) -> bool {
        let machine = &self.machines[machine];
        machine.is_awake(self.now) && machine.array_cut_until <= self.now
    }
}
