//! Links between hosts, which lose, repeat, delay and reorder messages, and may be cut in one direction.

use super::{Cluster, Event, machine_of};
use crate::queue::{MILLISECOND, Nanos, SECOND};
use blockpool_block::Incarnation;
use blockpool_host::{Input, MAX_MESSAGE_BYTES, Message};

/// One direction between two machines.
#[derive(Default)]
pub(super) struct Link {
    last_arrival: Nanos,
    cut_until: Nanos,
    /// Messages wait out the cut, as in a TCP connection that survives it.
    keeps_messages: bool,
}

impl Cluster {
    pub fn cut_link(&mut self, from: usize, to: usize, span: Nanos) {
        let link = self.links.entry((from, to)).or_default();
        link.cut_until = link.cut_until.max(self.now + span);
        link.keeps_messages = self.dice.percent(40);
    }

    /// Tells a host that its link to a peer is down, whether or not it is.
    pub fn hint(&mut self, to: usize, peer: Incarnation) {
        if let Some(host) = self.machines[to].incarnation().filter(|host| *host != peer) {
            let at = self.now + self.about(self.setup.network_latency);
            self.events.push(at, Event::Input(host, Input::LinkDown { peer }));
        }
    }

    /// How many machines this one has exchanged messages with.
    pub fn machines_linked_to(&self, machine: usize) -> usize {
        (0..self.machines.len()).filter(|other| self.are_linked(machine, *other)).count()
    }

    fn are_linked(&self, one: usize, other: usize) -> bool {
        self.links.contains_key(&(one, other)) || self.links.contains_key(&(other, one))
    }

    pub(super) fn break_links(&mut self, ended: Incarnation) {
        for other in 0..self.machines.len() {
            if self.are_linked(other, machine_of(ended)) && self.dice.percent(self.setup.hint_percent) {
                self.hint(other, ended);
            }
        }
    }

    pub(super) fn send(&mut self, from: Incarnation, to: Incarnation, mut message: Message) {
        let traffic = &mut self.machines[machine_of(from)].traffic;
        match message {
            Message::Pool(_) => traffic.pool_messages += 1,
            Message::Log(_) => traffic.log_messages += 1,
        }
        if from == to {
            return self.misuse(from, format!("sent itself {message:?}"));
        }
        let heads = match &message {
            Message::Log(blockpool_log::Message::Append { head, .. }) => std::slice::from_ref(head),
            Message::Log(blockpool_log::Message::Heartbeat { segments, .. }) => segments,
            _ => &[],
        };
        heads.iter().for_each(|head| self.note_logged_mark(head.disk, head.watermark));
        if self.setup.through_wire {
            let mut wire = Vec::new();
            message.encode(&mut wire);
            match Message::decode(&wire) {
                Ok(decoded) if wire.len() <= MAX_MESSAGE_BYTES => message = decoded,
                _ => return self.misuse(from, format!("sent {} bytes that no host would accept", wire.len())),
            }
        }
        let is_copy = matches!(message, Message::Log(blockpool_log::Message::Append { spent: None, .. }));
        let Some(at) = self.arrival(from, to).filter(|_| !(is_copy && self.dice.percent(self.weather.lost_copies)))
        else {
            return self.note(format_args!("{from:?} loses to {to:?} {message:?}"));
        };
        if let Some(message) = self.tampered(&message) {
            self.events.push(at, Event::Input(to, Input::Message { from, message }));
        }
        if self.dice.percent(self.weather.repeated_messages) {
            let again = at + self.dice.span(self.setup.network_latency, 5 * SECOND);
            self.events.push(again, Event::Input(to, Input::Message { from, message: message.clone() }));
        }
        self.events.push(at, Event::Input(to, Input::Message { from, message }));
    }

    /// A damaged copy that still decodes, to arrive just before the message itself.
    fn tampered(&mut self, message: &Message) -> Option<Message> {
        let wire = self.tamperer.as_mut()?.tamper(|| {
            let mut wire = Vec::new();
            message.encode(&mut wire);
            wire
        })?;
        Message::decode(&wire).ok()
    }

    /// When a message that is sent now arrives, if it does.
    fn arrival(&mut self, from: Incarnation, to: Incarnation) -> Option<Nanos> {
        let (latency, is_alive) = (self.about(self.setup.network_latency), self.is_alive(to));
        let link = self.links.entry((machine_of(from), machine_of(to))).or_default();
        if !is_alive || (link.cut_until > self.now && !link.keeps_messages) {
            if self.dice.percent(self.setup.hint_percent / if is_alive { 10 } else { 1 }) {
                self.hint(machine_of(from), to);
            }
            return None;
        }
        link.last_arrival = link.last_arrival.max(link.cut_until.max(self.now) + latency);
        if self.dice.percent(self.weather.late_messages) {
            return Some(link.last_arrival + self.dice.span(MILLISECOND / 10, 3 * SECOND));
        }
        (!self.dice.percent(self.weather.lost_messages)).then_some(link.last_arrival)
    }
}
