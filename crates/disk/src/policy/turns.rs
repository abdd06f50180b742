//! Whose request the pacer lets go next.
//!
//! Each class of requests has a share of the pace, and one without work leaves its share to the others. Batches go
//! oldest first. In any other class the disks take turns. Both levels are start-time fair queueing.

use blockpool_block::{DiskId, Time};
use futures::channel::oneshot;
use std::collections::BTreeMap;

/// What a request is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Work {
    /// It logs writes, the oldest of which was made then.
    Batch(Time),
    /// Short work, such as a command or a sweep.
    Other,
    /// A write-back, a cleaning or a merge, which may take minutes.
    Job,
    /// A job of a disk whose folder is beyond its bound (D6).
    LateJob,
    /// It goes only while the host has no batch under way, and nobody waits.
    Idle,
}

/// What a guest, an operator or a shutdown waits for on one disk.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Awaited {
    pub log: bool,
    pub write_back: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Class {
    Awaited,
    Batch,
    AwaitedJob,
    Other,
    LateJob,
    Job,
    Idle,
}

const CLASSES: usize = Class::Idle as usize + 1;
/// What an op is charged in each class, which is the inverse of its share. So jobs take a seventeenth from a backlog.
const CHARGES: [u64; CLASSES] = [1, 1, 2, 4, 4, 16, 16];

impl Class {
    fn of(work: Work, awaited: Awaited) -> Class {
        match work {
            Work::Batch(_) | Work::Other if awaited.log => Class::Awaited,
            Work::Job | Work::LateJob if awaited.write_back => Class::AwaitedJob,
            Work::Batch(_) => Class::Batch,
            Work::Other => Class::Other,
            Work::LateJob => Class::LateJob,
            Work::Job => Class::Job,
            Work::Idle => Class::Idle,
        }
    }
}

/// The numbers rise, and no two requests have the same.
pub(crate) type Ticket = (DiskId, u64);

pub(crate) struct Request {
    pub work: Work,
    pub ops: usize,
    pub go: oneshot::Sender<()>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    Since(Time),
    /// Counted in ops of one disk.
    Round(u64),
}

#[derive(Default)]
struct Line {
    waiting: BTreeMap<(Place, u64), DiskId>,
    /// The round of the last request that went.
    round: u64,
    /// The round after each disk's last request, while that waits.
    ends: BTreeMap<DiskId, u64>,
    charged: u64,
}

#[derive(Default)]
pub(crate) struct Turns {
    requests: BTreeMap<Ticket, (Request, Class, Place)>,
    lines: [Line; CLASSES],
    /// Batches are being sent. They leave the queue empty between their steps, and jobs must not take the pace then.
    pub are_batches_flowing: bool,
}

impl Turns {
    pub fn add(&mut self, ticket @ (disk, number): Ticket, request: Request, awaited: Awaited) {
        let class = Class::of(request.work, awaited);
        let line = &mut self.lines[class as usize];
        let place = match request.work {
            Work::Batch(since) if class == Class::Batch => Place::Since(since),
            _ => {
                let end = line.ends.entry(disk).or_default();
                let round = line.round.max(*end);
                *end = round + request.ops as u64;
                Place::Round(round)
            }
        };
        line.waiting.insert((place, number), disk);
        self.requests.insert(ticket, (request, class, place));
    }

    pub fn remove(&mut self, ticket @ (disk, number): Ticket) -> Option<Request> {
        let (request, class, place) = self.requests.remove(&ticket)?;
        let line = &mut self.lines[class as usize];
        line.waiting.remove(&(place, number));
        if matches!(place, Place::Round(round) if line.ends.get(&disk) == Some(&(round + request.ops as u64))) {
            line.ends.remove(&disk);
        }
        Some(request)
    }

    /// Moves the disk's requests to the classes that they belong to now.
    pub fn review(&mut self, disk: DiskId, awaited: Awaited) {
        let all = self.requests.range((disk, 0)..=(disk, u64::MAX));
        let moved = all.filter(|(_, (request, class, _))| *class != Class::of(request.work, awaited));
        for ticket in Vec::from_iter(moved.map(|(ticket, _)| *ticket)) {
            let request = self.remove(ticket).expect("it has just been found");
            self.add(ticket, request, awaited);
        }
    }

    fn next_class(&self, is_idle: bool) -> Option<usize> {
        let classes = 0..if is_idle { CLASSES } else { Class::Idle as usize };
        let is_held = |class: usize| {
            let is_ahead = self.lines[class].charged > self.lines[Class::Batch as usize].charged;
            self.are_batches_flowing && class >= Class::LateJob as usize && is_ahead
        };
        classes
            .filter(|class| !self.lines[*class].waiting.is_empty() && !is_held(*class))
            .min_by_key(|class| self.lines[*class].charged)
    }

    pub fn has_next(&self, is_idle: bool) -> bool {
        self.next_class(is_idle).is_some()
    }

    pub fn take_next(&mut self, is_idle: bool) -> Option<(Ticket, Request)> {
        let class = self.next_class(is_idle)?;
        let (&(place, number), &disk) = self.lines[class].waiting.first_key_value()?;
        let (request, charged) = (self.remove((disk, number))?, self.lines[class].charged);
        // A class saves nothing up while it has no work.
        self.lines.iter_mut().for_each(|line| line.charged = line.charged.max(charged));
        let line = &mut self.lines[class];
        line.charged += CHARGES[class] * request.ops as u64;
        if let Place::Round(round) = place {
            // A disk that comes back at once must not get this round again and again.
            line.round = line.round.max(round + 1);
        }
        Some(((disk, number), request))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLUSH: Awaited = Awaited { log: true, write_back: false };
    const DRAIN: Awaited = Awaited { log: true, write_back: true };
    const NOTHING: Awaited = Awaited { log: false, write_back: false };

    /// Each disk has a thousand requests.
    fn turns_of(disks: &[(Work, Awaited)]) -> Turns {
        let mut turns = Turns::default();
        for (disk, (work, awaited)) in (0..).zip(disks) {
            for number in 1000 * disk..1000 * (disk + 1) {
                turns.add((DiskId(disk), number), Request { work: *work, ops: 1, go: oneshot::channel().0 }, *awaited);
            }
        }
        turns
    }

    fn shares<const DISKS: usize>(turns: &mut Turns, ops: usize) -> [usize; DISKS] {
        let mut shares = [0; DISKS];
        (0..ops).for_each(|_| shares[turns.take_next(false).unwrap().0.0.0 as usize] += 1);
        shares
    }

    #[test]
    fn every_class_has_its_share_and_awaited_disks_take_turns() {
        let batch = Work::Batch(Time::default());
        let awaited = [(batch, FLUSH), (batch, FLUSH), (Work::Job, DRAIN)];
        let others = [batch, Work::Other, Work::Job, Work::Idle].map(|work| (work, NOTHING));
        let mut turns = turns_of(&[&awaited[..], &others].concat());
        assert_eq!(shares(&mut turns, 450), [80, 80, 80, 160, 40, 10, 0]);
    }

    #[test]
    fn a_job_takes_no_more_than_its_share_between_the_steps_of_a_batch() {
        let mut turns = Turns { are_batches_flowing: true, ..turns_of(&[(Work::Job, NOTHING)]) };
        assert!(turns.take_next(false).is_some() && !turns.has_next(false));
        turns.are_batches_flowing = false;
        assert_eq!(shares(&mut turns, 100), [100]);
    }

    #[test]
    fn a_request_changes_its_class_while_it_waits() {
        let mut turns = turns_of(&[(Work::Batch(Time::default()), NOTHING); 2]);
        assert_eq!(shares(&mut turns, 100), [100, 0]);
        turns.review(DiskId(1), FLUSH);
        assert_eq!(shares(&mut turns, 101), [50, 51]);
        turns.review(DiskId(1), NOTHING);
        assert_eq!(shares(&mut turns, 100), [100, 0]);
    }
}
