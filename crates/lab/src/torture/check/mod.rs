//! Judges a history against the promises. It knows nothing of how blockpool works.

mod register;
#[cfg(test)]
mod tests;

use super::history::{Action, Event, History, NEVER, Outcome, Request, Time, Via, What, seconds};
use super::stamp::SECTORS_PER_BLOCK;
use register::{Breach, FirstAcks, Read, Register, Write};
use serde::Serialize;
use std::collections::BTreeMap;

/// Enough to see a pattern in.
const EXAMPLES_PER_PROMISE: usize = 8;

/// The five promises of docs/guarantees.md, then the lesser ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    WritesSurvive,
    ReadsAreLatest,
    ArrayNeverGoesBack,
    NoUnsafeAcknowledgement,
    CleanDataIsExpendable,
    /// Not after the guest's next write, not after its attachment has been revoked, and not before a handover.
    NoGhostWrites,
    /// A request fails with EPERM only if its token may be gone, and no write succeeds once it is.
    OnlyRevokedAreRefused,
    NoIoErrors,
    /// Once faults end, every disk serves again and regains its copies.
    Recovers,
    HostsDoNotCrash,
    /// A host that is asked to end leaves nothing that depends on it.
    LeavesCleanly,
    WorksWithoutEtcd,
    WorksWithoutArray,
    WaitsAfterLoss,
    /// After all hosts are lost, a reopened disk is as it was at some moment (R18).
    PowerCutLeavesAPastState,
    /// That moment is no earlier than its last drain or durable flush.
    PowerCutKeepsWhatWasFlushed,
    /// And at most 10 s before the cut, while the array keeps up.
    PowerCutCostsSeconds,
    MemoryIsBounded,
    CopiesSpanDomains,
    /// A disk whose owner is gone is served again, although nobody has fenced that host (R23).
    ServesWithoutFence,
    /// Its volume is left alone meanwhile, and a drain waits.
    AppliesOnlyAfterFence,
    /// After the fence, the rings that it has left give their space back.
    RingsAreFreed,
    /// The fence agent is asked for a host's status, and never for anything else.
    NeverCutsPower,
    /// However commands race or are interrupted, a name means what was promised, or was deleted.
    CommandsAreAtomic,
    /// Not of a deleted volume, and not in a bare mount point.
    NothingIsLeftBehind,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict {
    /// How many times each promise was put to the test. One that never was has not been shown to hold.
    pub checked: BTreeMap<Promise, u64>,
    pub broken: BTreeMap<Promise, u64>,
    /// The first few of each.
    pub examples: Vec<(Promise, String)>,
}

impl Verdict {
    pub fn is_clean(&self) -> bool {
        self.broken.is_empty()
    }

    pub fn expect(&mut self, promise: Promise, kept: bool, evidence: impl FnOnce() -> String) {
        self.count(promise, 1);
        if !kept {
            self.breach(promise, evidence);
        }
    }

    fn count(&mut self, promise: Promise, times: usize) {
        *self.checked.entry(promise).or_default() += times as u64;
    }

    fn breach(&mut self, promise: Promise, evidence: impl FnOnce() -> String) {
        let times = self.broken.entry(promise).or_default();
        *times += 1;
        if *times <= EXAMPLES_PER_PROMISE as u64 {
            self.examples.push((promise, evidence()));
        }
    }
}

pub fn check(history: &History, verdict: &mut Verdict) {
    let mut by_export = vec![Vec::new(); history.exports.len()];
    for request in &history.requests {
        by_export[history.connection_of(request).export].push(request);
    }
    for (export, requests) in by_export.into_iter().enumerate() {
        let disk = Disk::new(history, export, requests);
        disk.check_answers(verdict);
        disk.check_content(verdict);
    }
}

/// One export's part of a history.
struct Disk<'a> {
    history: &'a History,
    export: usize,
    requests: Vec<&'a Request>,
    events: Vec<&'a Event>,
    first_acks: FirstAcks,
}

impl<'a> Disk<'a> {
    fn new(history: &'a History, export: usize, requests: Vec<&'a Request>) -> Disk<'a> {
        let concerns = |event: &&Event| match event.what {
            What::Drain { export: it } | What::WriteThrough { export: it } | What::LossAccepted { export: it } => {
                it == export
            }
            What::ReadsFail { export: it } => it.is_none_or(|it| it == export),
            What::TooFewPeers { .. } => true,
            What::Note(_) => false,
        };
        let events = history.events.iter().filter(concerns).collect();
        let writes = requests.iter().filter(|request| request.action.written().is_some() && request.is_done());
        let first_acks = FirstAcks::new(writes.map(|write| (write.sent, write.answered)));
        Disk { history, export, requests, events, first_acks }
    }

    /// What can be judged from the kind and the time of an answer alone.
    fn check_answers(&self, verdict: &mut Verdict) {
        for request in &self.requests {
            let Via::Host(host) = self.history.connection_of(request).via else { continue };
            let evidence = || format!("{}: {}", self.name(), self.history.describe(request));
            let has_failed = matches!(request.outcome, Outcome::Failed(_));
            verdict.expect(Promise::NoIoErrors, !has_failed || self.met_a_failing_array(request), evidence);
            self.check_refusal(request, verdict, evidence);
            if request.action.written().is_none() || self.is_ever_written_through() {
                continue;
            }
            for event in self.during(request.sent, What::TooFewPeers { host }) {
                let is_unsafe = request.is_done() && request.answered < event.until && !self.may_be_idle(request);
                verdict.expect(Promise::NoUnsafeAcknowledgement, !is_unsafe, || {
                    format!("{}, though that host had too few peers since {:.6}", evidence(), seconds(event.from))
                });
            }
        }
    }

    fn check_refusal(&self, request: &Request, verdict: &mut Verdict, evidence: impl FnOnce() -> String) {
        let attachment = self.history.attachment_of(request);
        if request.outcome == Outcome::Refused {
            let may_be_gone = attachment.is_some_and(|it| it.revocable_from < request.answered);
            verdict.expect(Promise::OnlyRevokedAreRefused, may_be_gone, evidence);
        } else if request.action.written().is_some() && attachment.is_some_and(|it| it.revoked < request.sent) {
            verdict.expect(Promise::OnlyRevokedAreRefused, !request.is_done(), evidence);
        }
    }

    /// A migration's destination may be answered without any copy being made, if it writes what is there already.
    fn may_be_idle(&self, write: &Request) -> bool {
        let Some(stamp) = write.action.written() else { return false };
        let brings_it = |other: &&Request| {
            let covers = (other.sector..other.sector + other.sectors).contains(&write.sector);
            let first = other.action.written().filter(|_| covers && other.sent < write.sent);
            first.is_some_and(|first| first.after(write.sector - other.sector) == stamp)
        };
        self.history.attachment_of(write).is_some_and(|it| write.sent < it.current)
            && (self.history.exports[self.export].initial.after(write.sector) == stamp
                || self.requests.iter().any(brings_it))
    }

    fn met_a_failing_array(&self, request: &Request) -> bool {
        let overlaps = |event: &Event| request.sent < event.until && event.from < request.answered;
        let is_failing = |event: &&Event| matches!(event.what, What::ReadsFail { .. }) && overlaps(event);
        request.reads_the_disk() && self.events.iter().any(is_failing)
    }

    /// A write that is flushed on the array before it is acknowledged is safe without peers.
    fn is_ever_written_through(&self) -> bool {
        self.events.iter().any(|event| matches!(event.what, What::WriteThrough { .. }))
    }

    fn during(&self, time: Time, what: What) -> impl Iterator<Item = &&Event> {
        self.events.iter().filter(move |event| event.what == what && (event.from..event.until).contains(&time))
    }

    fn check_content(&self, verdict: &mut Verdict) {
        let mut by_block: BTreeMap<u32, Vec<usize>> = BTreeMap::new();
        for (index, request) in self.requests.iter().enumerate() {
            if request.action.written().is_some() || request.action == Action::Read && request.is_done() {
                let end = (request.sector + request.sectors).div_ceil(SECTORS_PER_BLOCK);
                (request.sector / SECTORS_PER_BLOCK..end)
                    .for_each(|block| by_block.entry(block).or_default().push(index));
            }
        }
        let as_of: Vec<Time> = self.requests.iter().map(|request| self.as_of(request)).collect();
        for (block, indices) in by_block {
            for sector in block * SECTORS_PER_BLOCK..(block + 1) * SECTORS_PER_BLOCK {
                let register = self.register(sector, &indices, &as_of);
                register.count(verdict);
                for breach in register.check() {
                    verdict.breach(breach.promise, || self.explain(sector, &breach));
                    // A write that is missing from the array has left an older version there.
                    if breach.promise == Promise::WritesSurvive {
                        verdict.breach(Promise::ArrayNeverGoesBack, || self.explain(sector, &breach));
                    }
                }
            }
        }
    }

    fn register(&self, sector: u32, indices: &[usize], as_of: &[Time]) -> Register {
        let mut register = Register::new(self.history.exports[self.export].initial.after(sector));
        for &index in indices {
            let request = self.requests[index];
            if !(request.sector..request.sector + request.sectors).contains(&sector) {
                continue;
            }
            let Request { connection, sent, answered, .. } = *request;
            let (via, abandoned) =
                (self.history.connections[connection].via, self.history.connections[connection].abandoned);
            if let Some(first) = request.action.written() {
                let attachment = self.history.attachment_of(request);
                let (writable_from, revoked) = attachment.map_or((0, NEVER), |it| (it.writable_from, it.revoked));
                let given_up = self.during(sent, What::LossAccepted { export: self.export }).next().is_some();
                let acked = if request.is_done() && !given_up { answered } else { NEVER };
                let (stamp, settled) = (first.after(sector - request.sector), self.first_acks.sent_after(abandoned));
                let (sent, abandoned, settled) =
                    (sent.max(writable_from), abandoned.min(revoked), settled.min(revoked));
                let write = Write { request: Some(index), stamp, sent, acked, abandoned, settled };
                let is_void = sent == NEVER || revoked < sent || request.outcome == Outcome::Refused;
                if is_void { register.void_writes.push(write) } else { register.writes.push(write) }
            } else if let Some(stamp) = request.seen(sector) {
                register.reads.push(Read {
                    request: index,
                    stamp,
                    via,
                    connection,
                    as_of: as_of[index],
                    sent,
                    answered,
                });
            }
        }
        register
    }

    /// A read must reflect every write that was acknowledged before this time.
    fn as_of(&self, read: &Request) -> Time {
        if self.history.connection_of(read).via != Via::Array {
            return read.sent;
        }
        let promised = self.events.iter().filter_map(|event| match event.what {
            What::Drain { .. } if event.until < read.sent => Some(event.from),
            What::WriteThrough { .. } if event.from < read.sent => Some(event.until.min(read.sent)),
            _ => None,
        });
        promised.max().unwrap_or(0)
    }

    fn explain(&self, sector: u32, breach: &Breach) -> String {
        let mut text =
            format!("{}, sector {sector} (block {}): {}", self.name(), sector / SECTORS_PER_BLOCK, breach.why);
        for (role, request) in &breach.witnesses {
            let what = request.map_or("the initial content".to_owned(), |it| self.history.describe(self.requests[it]));
            text += &format!("\n    {role}: {what}");
        }
        text
    }

    fn name(&self) -> &str {
        &self.history.exports[self.export].name
    }
}
