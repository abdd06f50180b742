//! Whether one sector behaved as a single copy would have.
//!
//! Each read is traced to the write that it saw. A write and its reads must fit in time before or after every other
//! such group, which for distinct contents is all that linearizability asks (Gibbons and Korach, 1997). Where two
//! writes with the same content could explain a read, as zeros do, it is enough that one of them was still current.

use super::{Promise, Verdict};
use crate::torture::history::{NEVER, Time, Via};
use crate::torture::stamp::Stamp;

pub(super) struct Register {
    /// The first is the initial content.
    pub writes: Vec<Write>,
    /// Those that were refused, or that their attachment never allowed. No read may see them.
    pub void_writes: Vec<Write>,
    /// In the order of sending.
    pub reads: Vec<Read>,
}

pub(super) struct Write {
    pub request: Option<usize>,
    pub stamp: Stamp,
    pub sent: Time,
    pub acked: Time,
    /// When its guest left the connection, or its attachment was revoked. It can't take effect after any write that was sent later.
    pub abandoned: Time,
    /// When the first such write was acknowledged, anywhere on the disk, or its attachment was revoked.
    /// By then it took effect, or never will.
    pub settled: Time,
}

pub(super) struct Read {
    pub request: usize,
    pub stamp: Stamp,
    pub via: Via,
    pub connection: usize,
    /// It must reflect what was acknowledged before this.
    pub as_of: Time,
    pub sent: Time,
    pub answered: Time,
}

pub(super) struct Breach {
    pub promise: Promise,
    pub why: String,
    /// Requests, each with its part in the story. `None` is the initial content.
    pub witnesses: Vec<(&'static str, Option<usize>)>,
}

/// A write with the reads that saw it.
struct Group<'a> {
    write: &'a Write,
    /// The write had taken effect by this time.
    first_end: Time,
    /// And was still current after this one.
    last_start: Time,
    first_read: Option<&'a Read>,
    last_read: Option<&'a Read>,
}

impl Write {
    /// It comes before any write that was sent after this time.
    fn ordered_by(&self) -> Time {
        self.acked.min(self.abandoned)
    }
}

impl Register {
    pub fn new(initial: Stamp) -> Register {
        let initial = Write { request: None, stamp: initial, sent: 0, acked: 0, abandoned: NEVER, settled: NEVER };
        Register { writes: vec![initial], void_writes: Vec::new(), reads: Vec::new() }
    }

    pub fn count(&self, verdict: &mut Verdict) {
        let first_write = self.writes.get(1).map_or(NEVER, |write| write.sent);
        let first_ack = self.writes[1..].iter().map(|write| write.acked).min().unwrap_or(NEVER);
        let reads = |wanted: &dyn Fn(&Read) -> bool| self.reads.iter().filter(|read| wanted(read)).count();
        let (served, clean) =
            (|read: &Read| matches!(read.via, Via::Host(_)), |read: &Read| read.answered < first_write);
        verdict.count(Promise::ReadsAreLatest, reads(&|read| served(read) && !clean(read)));
        verdict.count(Promise::CleanDataIsExpendable, reads(&|read| served(read) && clean(read)));
        verdict.count(Promise::WritesSurvive, reads(&|read| !served(read) && read.as_of > first_ack));
        verdict.count(Promise::ArrayNeverGoesBack, reads(&|read| !served(read) && !clean(read)));
        verdict.count(Promise::NoGhostWrites, self.writes.iter().filter(|write| write.abandoned < write.acked).count());
        verdict.count(Promise::NoGhostWrites, self.void_writes.len());
    }

    pub fn check(&self) -> Vec<Breach> {
        let mut breaches = Vec::new();
        let traced = self.trace(&mut breaches);
        check_order(self.groups(&traced), &mut breaches);
        self.check_array(&traced, &mut breaches);
        breaches
    }

    /// Pairs each read with its write's index, where only one write can explain it.
    fn trace(&self, breaches: &mut Vec<Breach>) -> Vec<(&Read, usize)> {
        let first_acks = FirstAcks::new(self.writes.iter().map(|write| (write.sent, write.acked)));
        let replaced: Vec<Time> = self.writes.iter().map(|write| first_acks.sent_after(write.ordered_by())).collect();
        let mut by_stamp: Vec<usize> = (0..self.writes.len()).collect();
        by_stamp.sort_by_key(|index| (self.writes[*index].stamp, self.writes[*index].sent));

        let mut traced = Vec::new();
        for read in &self.reads {
            let place = |time| {
                by_stamp.partition_point(|it| (self.writes[*it].stamp, self.writes[*it].sent) < (read.stamp, time))
            };
            let alike = &by_stamp[place(0)..place(read.answered)];
            let mut current = alike.iter().rev().filter(|index| replaced[**index] >= read.as_of);
            match (current.next(), current.next()) {
                (Some(only), None) => traced.push((read, *only)),
                (Some(_), Some(_)) => {}
                (None, _) => breaches.push(self.unexplained(read, alike.last().map(|index| &self.writes[*index]))),
            }
        }
        traced
    }

    /// `old` is the last write that had the read's content, if there ever was one.
    fn unexplained(&self, read: &Read, old: Option<&Write>) -> Breach {
        let due = self.writes.iter().filter(|write| write.acked <= read.as_of);
        let newest = due.max_by_key(|write| write.sent).and_then(|write| write.request);
        let is_clean = self.writes[1..].iter().all(|write| write.sent > read.answered);
        let void = self.void_writes.iter().find(|write| write.stamp == read.stamp).filter(|_| old.is_none());
        let promise = match read.via {
            _ if void.is_some() => Promise::NoGhostWrites,
            _ if old.is_some_and(|write| write.abandoned < write.acked) => Promise::NoGhostWrites,
            Via::Host(_) if is_clean => Promise::CleanDataIsExpendable,
            Via::Host(_) => Promise::ReadsAreLatest,
            Via::Array | Via::DrainedArray | Via::DrainedDisk => Promise::WritesSurvive,
        };
        let why = match (old, read.stamp) {
            _ if void.is_some() => "a read returned a write that had no right to land".to_owned(),
            (Some(_), _) => "a read returned content that had been replaced".to_owned(),
            (None, Stamp::GARBAGE) => "a read returned garbage".to_owned(),
            (None, stamp) => format!("a read returned {stamp:x?}, which was never written here"),
        };
        let mut witnesses = vec![("read", Some(read.request)), ("due", newest)];
        witnesses.extend(old.or(void).map(|write| ("got", write.request)));
        Breach { promise, why, witnesses }
    }

    /// Leaves out the writes that may never have taken effect.
    fn groups<'a>(&'a self, traced: &[(&'a Read, usize)]) -> Vec<Group<'a>> {
        let alone = |write: &'a Write| {
            let first_end = write.acked.min(write.settled);
            Group { write, first_end, last_start: write.sent, first_read: None, last_read: None }
        };
        let mut groups: Vec<Group> = self.writes.iter().map(alone).collect();
        for &(read, index) in traced.iter().filter(|(read, _)| read.via != Via::Array) {
            let group = &mut groups[index];
            if read.answered < group.first_end {
                (group.first_end, group.first_read) = (read.answered, Some(read));
            }
            (group.last_start, group.last_read) = (group.last_start.max(read.sent), Some(read));
        }
        groups.retain(|group| group.write.acked != NEVER || group.last_read.is_some());
        groups
    }

    /// The array may lag, but never goes back. Only a crash may cost it what was not flushed, so reads are compared
    /// within one connection to it; what was flushed is covered by `as_of`.
    fn check_array(&self, traced: &[(&Read, usize)], breaches: &mut Vec<Breach>) {
        let mut newest: Option<(&Read, &Write)> = None;
        for (read, index) in traced.iter().filter(|(read, _)| read.via == Via::Array) {
            let write = &self.writes[*index];
            match newest.filter(|(earlier, _)| earlier.connection == read.connection && earlier.answered < read.sent) {
                Some((earlier, newer)) if write.ordered_by() < newer.sent => breaches.push(Breach {
                    promise: Promise::ArrayNeverGoesBack,
                    why: "the array held a write, and later an older one".to_owned(),
                    witnesses: vec![
                        ("older", write.request),
                        ("newer", newer.request),
                        ("saw the newer", Some(earlier.request)),
                        ("saw the older", Some(read.request)),
                    ],
                }),
                Some((_, newer)) if newer.sent >= write.sent => {}
                _ => newest = Some((read, write)),
            }
        }
    }
}

/// Finds groups that were still current after another, which must come later, had taken effect.
fn check_order(mut groups: Vec<Group>, breaches: &mut Vec<Breach>) {
    groups.sort_by_key(|group| group.first_end);
    let mut by_last_start: Vec<usize> = (0..groups.len()).collect();
    by_last_start.sort_by_key(|index| groups[*index].last_start);

    // Of the groups that had taken effect by then: the two that were current last, and the two that were sent last.
    let (mut current_last, mut sent_last) = (TopTwo::default(), TopTwo::default());
    let mut ended = 0;
    for index in by_last_start {
        let group = &groups[index];
        while let Some(other) = groups.get(ended).filter(|other| other.first_end < group.last_start) {
            current_last.offer(other.last_start, ended);
            sent_last.offer(other.write.sent, ended);
            ended += 1;
        }
        if let Some(later) = sent_last.above(group.write.abandoned, index) {
            breaches.push(out_of_order(Promise::NoGhostWrites, group, &groups[later]));
        } else if let Some(later) = current_last.above(group.first_end, index) {
            breaches.push(out_of_order(Promise::ReadsAreLatest, group, &groups[later]));
        }
    }
}

fn out_of_order(promise: Promise, one: &Group, other: &Group) -> Breach {
    let mut witnesses = Vec::new();
    for group in [one, other] {
        witnesses.push(("write", group.write.request));
        witnesses.extend(group.first_read.map(|read| ("  first seen by", Some(read.request))));
        witnesses.extend(group.last_read.map(|read| ("  last seen by", Some(read.request))));
    }
    Breach { promise, why: "no order of these two writes explains what was read".to_owned(), witnesses }
}

/// The two latest times offered, so that there is one left when a group leaves itself out.
#[derive(Default)]
struct TopTwo([Option<(Time, usize)>; 2]);

impl TopTwo {
    fn offer(&mut self, time: Time, index: usize) {
        self.0[0] = self.0[0].max(Some((time, index)));
        self.0.sort();
    }

    fn above(&self, bound: Time, except: usize) -> Option<usize> {
        self.0.iter().flatten().find(|(time, index)| *time > bound && *index != except).map(|(_, index)| *index)
    }
}

/// Tells when the first of the writes that were sent after some time was acknowledged.
pub(super) struct FirstAcks(Vec<(Time, Time)>);

impl FirstAcks {
    /// From when each write was sent and acknowledged.
    pub fn new(writes: impl Iterator<Item = (Time, Time)>) -> FirstAcks {
        let mut writes: Vec<(Time, Time)> = writes.collect();
        writes.sort_unstable();
        for index in (1..writes.len()).rev() {
            writes[index - 1].1 = writes[index - 1].1.min(writes[index].1);
        }
        FirstAcks(writes)
    }

    pub fn sent_after(&self, time: Time) -> Time {
        self.0.get(self.0.partition_point(|(sent, _)| *sent <= time)).map_or(NEVER, |(_, acked)| *acked)
    }
}
