//! One desktop: it sends its script's requests when they are due, checks the answers, and counts its wait.

use std::io;
use std::rc::Rc;
use std::time::Duration;

use super::connection::Transport;
use super::ledger::{SectorContent, Write};
use super::ledger_copy::{LedgerCopy, Stage};
use super::script::{Playhead, Script, Step};
use super::{Assignment, DesktopOutcome, Kind, Ledger, Outcome, Split};
use crate::content::{Pattern, pieces};

/// As under QEMU.
pub const MAX_IN_FLIGHT: usize = 16;
/// Stands for the desktop's number in content that all desktops write.
const EVERYONE: u64 = u64::MAX;

struct Flight {
    cookie: u64,
    step: Step,
    offset: u64,
    sent: Duration,
    write: Option<Write>,
    /// For a read: what else it may return, because of writes that were in flight with it.
    concurrent: Vec<SectorContent>,
}

impl Flight {
    fn overlaps(&self, offset: u64, length: u32) -> bool {
        self.offset < offset + u64::from(length) && offset < self.offset + u64::from(self.step.length)
    }

    fn is_read(&self) -> bool {
        matches!(self.step.kind, Kind::Read | Kind::UncachedRead)
    }
}

pub struct Desktop {
    script: Rc<Script>,
    pub ledger: Ledger,
    ledger_copy: Option<Rc<LedgerCopy>>,
    pub outcome: DesktopOutcome,
    /// Absent until the disk is open.
    playhead: Option<Playhead>,
    in_flight: Vec<Flight>,
    cookies: u64,
    waiting_since: Option<Duration>,
    last_answer: Duration,
    lost_host_at: Option<Duration>,
}

impl Desktop {
    pub fn new(
        assignment: &Assignment,
        script: Rc<Script>,
        ledger: Ledger,
        ledger_copy: Option<Rc<LedgerCopy>>,
    ) -> Desktop {
        let Assignment { desktop, host, group, power_on, .. } = *assignment;
        let zero = Duration::ZERO;
        let outcome = DesktopOutcome {
            desktop,
            host,
            group,
            power_on,
            ready: zero,
            wait: zero,
            split: Split::default(),
            longest_stall: zero,
            writes: Vec::new(),
            restarted: None,
        };
        // The wait counts from the scheduled power-on, even if the generator is late.
        let waiting_since = Some(power_on);
        let in_flight = Vec::new();
        Desktop {
            script,
            ledger,
            ledger_copy,
            outcome,
            playhead: None,
            in_flight,
            cookies: 0,
            waiting_since,
            last_answer: zero,
            lost_host_at: None,
        }
    }

    /// Loses power together with its host, at `since`, and will boot again.
    pub fn restart(&mut self, since: Duration) {
        self.in_flight.drain(..).filter_map(|flight| flight.write).for_each(|write| self.ledger.doubt(&write));
        let since = *self.lost_host_at.get_or_insert(since);
        (self.playhead, self.waiting_since, self.outcome.wait) = (None, Some(since), Duration::ZERO);
        self.outcome.split = Split::default();
    }

    /// As if it were ready now.
    pub fn outcome_at(&self, now: Duration) -> DesktopOutcome {
        let waiting = self.waiting_since.map_or(Duration::ZERO, |since| now.saturating_sub(since));
        DesktopOutcome { ready: now, wait: self.outcome.wait + waiting, ..self.outcome.clone() }
    }

    pub fn is_ready(&self, now: Duration) -> bool {
        self.in_flight.is_empty() && self.playhead.as_ref().is_some_and(|playhead| playhead.peek(now).is_none())
    }

    /// Handles all that has arrived on the connection, which it did at `now`.
    pub fn handle_replies(
        &mut self,
        connection: &mut impl Transport,
        now: Duration,
        totals: &mut Outcome,
    ) -> io::Result<()> {
        if self.playhead.is_none() && connection.negotiate()? {
            self.playhead = Some(Playhead::start(self.script.clone(), now));
            let opening = self.stop_waiting(now);
            self.outcome.split.opening = opening;
            self.outcome.longest_stall = self.outcome.longest_stall.max(opening);
        }
        while self.playhead.is_some() {
            let flight = |cookie| self.in_flight.iter().find(|flight| flight.cookie == cookie);
            let data_bytes = |cookie| flight(cookie).map(|f| if f.is_read() { f.step.length as usize } else { 0 });
            let Some(reply) = connection.reply(data_bytes)? else { break };
            if reply.error != 0 {
                return Err(io::Error::other(format!("a request failed with error {}", reply.error)));
            }
            self.complete(reply.cookie, reply.data, now, totals);
        }
        Ok(())
    }

    /// Queues the requests that are due, and returns when the next is, unless it has to wait for an answer.
    pub fn issue(&mut self, connection: &mut impl Transport, now: Duration, totals: &mut Outcome) -> Option<Duration> {
        while self.in_flight.len() < MAX_IN_FLIGHT {
            let (due, step) = self.playhead.as_ref()?.peek(now)?;
            if due > now {
                return Some(due);
            }
            let offset = if step.kind == Kind::Flush { 0 } else { self.ledger.image().place(step.offset) };
            // Like any guest, a desktop never has two writes to one sector in flight: either could win.
            let collides = |flight: &Flight| flight.write.is_some() && flight.overlaps(offset, step.length);
            if step.kind == Kind::Write && self.in_flight.iter().any(collides) {
                break;
            }
            self.playhead.as_mut()?.advance();
            totals.lateness.record(now.saturating_sub(due.max(self.last_answer)));
            self.send(connection, step, offset, now);
        }
        None
    }

    fn send(&mut self, connection: &mut impl Transport, step: Step, offset: u64, now: Duration) {
        self.cookies += 1;
        let data = connection.request(step.kind, self.cookies, offset, step.length);
        let write = (step.kind == Kind::Write).then(|| self.compose(step, offset, data));
        let mut flight = Flight { cookie: self.cookies, step, offset, sent: now, write, concurrent: Vec::new() };
        for other in self.in_flight.iter_mut().filter(|other| other.overlaps(offset, step.length)) {
            other.concurrent.extend(flight.write.iter().flat_map(Write::sectors));
            flight.concurrent.extend(other.write.iter().flat_map(Write::sectors));
        }
        self.in_flight.push(flight);
        self.waiting_since.get_or_insert(now);
    }

    fn compose(&mut self, step: Step, offset: u64, data: &mut [u8]) -> Write {
        let (writer, number, first) = match step.common {
            Some(first) => (EVERYONE, 0, u64::from(first)),
            None => (u64::from(self.outcome.desktop), self.ledger.number_write(), 0),
        };
        let patterns = pieces(offset, data.len()).zip(first..).map(|((_, start, range), i)| {
            let pattern = Pattern::of(&[self.ledger.image().seed, writer, number, i]);
            pattern.fill(start, &mut data[range]);
            pattern
        });
        let write = Write { offset, length: step.length, patterns: patterns.collect() };
        self.ledger_copy.iter().for_each(|ledger_copy| ledger_copy.note(self.outcome.desktop, Stage::Sent, &write));
        write
    }

    fn complete(&mut self, cookie: u64, data: &[u8], now: Duration, totals: &mut Outcome) {
        let at = self.in_flight.iter().position(|flight| flight.cookie == cookie).expect("the connection checked it");
        let flight = self.in_flight.swap_remove(at);
        if let Some(write) = &flight.write {
            self.acknowledge(write, now);
        } else if let Some(wrong) = self.ledger.first_wrong(flight.offset, data, &flight.concurrent) {
            totals.wrong_reads += 1;
            totals
                .describe(format!("desktop {} read wrong bytes at offset {wrong}, at {now:.3?}", self.outcome.desktop));
        }
        let latency = now.saturating_sub(flight.sent);
        totals.record(self.outcome.group, flight.step.kind, flight.step.length.into(), latency, now);
        self.outcome.longest_stall = self.outcome.longest_stall.max(latency);
        if let Some(lost) = self.lost_host_at.take() {
            self.outcome.restarted = self.outcome.restarted.max(Some(now.saturating_sub(lost)));
        }
        if let Some(playhead) = &mut self.playhead {
            playhead.finish(&flight.step, now);
        }
        let stretch = now.saturating_sub(self.last_answer.max(self.waiting_since.unwrap_or(now)));
        if flight.is_read() {
            self.outcome.split.add_read(latency, stretch);
        } else {
            self.outcome.split.writes += stretch;
        }
        self.last_answer = now;
        if self.in_flight.is_empty() {
            self.stop_waiting(now);
        }
    }

    fn acknowledge(&mut self, write: &Write, now: Duration) {
        for read in self.in_flight.iter_mut().filter(|other| other.overlaps(write.offset, write.length)) {
            read.concurrent.extend(self.ledger.replaced_by(write));
        }
        self.ledger.acknowledge(write);
        self.ledger_copy
            .iter()
            .for_each(|ledger_copy| ledger_copy.note(self.outcome.desktop, Stage::Acknowledged, write));
        let second = now.saturating_sub(self.outcome.power_on).as_secs() as usize;
        self.outcome.writes.resize(self.outcome.writes.len().max(second + 1), 0);
        self.outcome.writes[second] += 1;
    }

    fn stop_waiting(&mut self, now: Duration) -> Duration {
        let waited = self.waiting_since.take().map_or(Duration::ZERO, |since| now.saturating_sub(since));
        self.outcome.wait += waited;
        self.outcome.ready = now;
        waited
    }
}
