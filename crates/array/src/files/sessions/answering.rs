//! The holder's side: giving sessions up when asked through the mount, and showing that it is alive until it can.

use super::marks::{Counter, Marks, Root, Unfinished};
use super::writes::{self, Writes};
use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

/// Each look is a request to the array, from every host.
pub const LOOK_EVERY: Duration = Duration::from_millis(400);
/// Writes that take longer than this to return are reported as unfinished, so that other disks need not wait for them.
pub const PATIENCE: Duration = Duration::from_millis(200);
/// Whoever marks a session asks for its end first, but a racing request can lower that one. The mark itself is
/// therefore read too: at one look in this many, and whenever a request is open.
const LOOKS_PER_READ_OF_MARK: u32 = 8;

pub struct Answering {
    marks: Marks,
    /// Where the array is mounted, in case that has to be done again.
    mount_point: PathBuf,
    fenced: u32,
    looks: u32,
    reported: Option<Unfinished>,
}

impl Answering {
    pub fn new(marks: Marks, mount_point: PathBuf) -> Answering {
        Answering { marks, mount_point, fenced: 0, looks: 0, reported: None }
    }

    pub fn marks(&self) -> &Marks {
        &self.marks
    }

    /// Looks for a request once, and does all that can be done now. Returns how many sessions are marked as fenced.
    pub fn answer(&mut self, writes: &Writes) -> io::Result<u32> {
        let revoked = self.marks.get(Counter::Revoked).or_else(|error| self.follow_new_mount().ok_or(error));
        let asked = *revoked.as_ref().unwrap_or(&0);
        writes.close_below(asked);
        let closed = writes.close_below(self.marked_by_others(asked));
        let unfinished = writes.unfinished(0..closed, PATIENCE);
        let ended = unfinished.iter().map(|(session, _)| *session).min().unwrap_or(closed);
        let mut marked = Ok(());
        if ended > self.fenced {
            marked = self.marks.raise(Counter::Fenced, ended).map(|()| self.fenced = ended);
        }
        if revoked? > self.fenced {
            self.report(Unfinished { closed, volumes: writes::volumes(&unfinished) });
            self.marks.pulse()?;
        }
        marked.map(|()| self.fenced)
    }

    /// A host that was wrongly reported off finds sessions marked that it has not given up. Nobody waits for their
    /// writes any more, so it must close them.
    fn marked_by_others(&mut self, asked: u32) -> u32 {
        self.looks = (self.looks + 1) % LOOKS_PER_READ_OF_MARK;
        if asked > self.fenced || self.looks == 0 { self.marks.get(Counter::Fenced).unwrap_or(0) } else { 0 }
    }

    fn report(&mut self, unfinished: Unfinished) {
        if self.reported.as_ref() != Some(&unfinished) && self.marks.set_unfinished(&unfinished).is_ok() {
            self.reported = Some(unfinished);
        }
    }

    /// A folder that has this writer's files is the array that they were made on, since their name is random.
    fn follow_new_mount(&mut self) -> Option<u32> {
        let marks = Root::new(File::open(&self.mount_point).ok()?).marks(self.marks.writer);
        let revoked = marks.get(Counter::Revoked).ok()?;
        self.marks = marks;
        Some(revoked)
    }
}
