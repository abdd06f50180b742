//! Showing that a directory is the one that the other hosts use (R19).
//!
//! A copy that is later than the latest visit has that too. Only a file that is made now tells it from the array.

use super::directory::{Attributes, Directory};
use super::visits::visit_file;
use blockpool_block::VisitId;
use std::io;
use std::sync::{Mutex, OnceLock};

/// What the other running hosts say of a file that has just been made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sighting {
    Seen,
    Denied,
    /// There are none, or none of them has an array.
    NobodyKnows,
    /// One that may know hasn't answered.
    Silence,
}

pub(crate) type Others = Box<dyn Fn(VisitId) -> Sighting + Send + Sync>;

/// The latest verdicts. Later silence takes neither back.
#[derive(Default)]
pub(super) struct Trials {
    others: OnceLock<Others>,
    shared: Verdict,
    copy: Verdict,
}

#[derive(Default)]
struct Verdict(Mutex<Option<Attributes>>);

impl Trials {
    pub fn compare_with(&self, others: Others) {
        _ = self.others.set(others);
    }

    /// A command has nobody to ask, and goes by the visits.
    pub fn is_shared(&self, directory: &Directory) -> bool {
        self.others.get().is_none() || self.shared.is_on(directory)
    }

    pub fn is_copy(&self, directory: &Directory) -> bool {
        self.copy.is_on(directory)
    }

    pub fn settle(&self, directory: &Directory, is_shared: bool) {
        self.shared.set(directory, is_shared);
        self.copy.set(directory, !is_shared);
    }

    /// A directory that is closed may pass its device's and inode's numbers on to a copy.
    pub fn forget_proof(&self, directory: &Directory) {
        self.shared.set(directory, false);
    }

    /// Fails if the directory takes no file.
    pub fn hold(&self, directory: &Directory) -> io::Result<Sighting> {
        let Some(ask_others) = self.others.get() else { return Ok(Sighting::NobodyKnows) };
        let trial = VisitId(rand::random());
        let sighting = directory.write_new(&visit_file(trial), &[]).map(|()| ask_others(trial));
        _ = directory.remove(&visit_file(trial));
        match sighting {
            Ok(answer @ (Sighting::Seen | Sighting::Denied)) => self.settle(directory, answer == Sighting::Seen),
            // Those that have denied it no longer use their own.
            Ok(Sighting::NobodyKnows) => self.copy.set(directory, false),
            Ok(Sighting::Silence) | Err(_) => {}
        }
        sighting
    }
}

impl Verdict {
    fn is_on(&self, directory: &Directory) -> bool {
        let judged = *self.0.lock().expect("not poisoned");
        judged.is_some_and(|judged| Attributes::cached(directory.file()).is_ok_and(|it| it.is_same_file(&judged)))
    }

    fn set(&self, directory: &Directory, holds: bool) {
        let Ok(this) = Attributes::cached(directory.file()) else { return };
        let mut judged = self.0.lock().expect("not poisoned");
        *judged = if holds { Some(this) } else { judged.filter(|other| !other.is_same_file(&this)) };
    }
}
