//! Showing that a directory is the one that the other hosts use (R19).
//!
//! A copy that is later than the latest visit has that too. Only a file that is made now tells it from the array.

use super::directory::{Attributes, Directory};
use super::visits::{has_new_visit, visit_file};
use blockpool_block::{Sight, VisitId};
use std::io;
use std::sync::{Mutex, OnceLock};

/// What the other running hosts say of a file that has just been made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sighting {
    /// By a host whose directory is known to be the array, or by one that has started there.
    Confirmed,
    /// All have answered, and those that see it have a new directory too. An absent host may still have the array.
    Agreed,
    Denied,
    /// There are none, or none of them has an array.
    NobodyKnows,
    /// One that may know hasn't answered.
    Silence,
}

/// The other running hosts.
pub trait Others: Send + Sync {
    /// It may block.
    fn look_for(&self, trial: VisitId) -> Sighting;
    /// Whether a host runs that had no part in the last [`Sighting::Agreed`].
    fn has_newcomer(&self) -> bool;
    /// For each, the latest visit that etcd had when it started.
    fn visits(&self) -> Vec<VisitId>;
}

/// The latest verdicts. Later silence takes none back.
#[derive(Default)]
pub(super) struct Trials {
    others: OnceLock<Box<dyn Others>>,
    confirmed: Verdict,
    agreed: Verdict,
    copy: Verdict,
}

#[derive(Default)]
struct Verdict(Mutex<Option<Attributes>>);

impl Trials {
    pub fn compare_with(&self, others: Box<dyn Others>) {
        _ = self.others.set(others);
    }

    /// A command has nobody to ask, and goes by the visits.
    pub fn is_shared(&self, directory: &Directory) -> bool {
        let Some(others) = self.others.get() else { return true };
        self.confirmed.is_on(directory) || self.agreed.is_on(directory) && !others.has_newcomer()
    }

    /// What a host that uses this directory says of another's trial.
    pub fn testify(&self, directory: &Directory, has_trial: bool) -> Sight {
        match (has_trial, self.confirmed.is_on(directory)) {
            (true, true) => Sight::Confirmed,
            (true, false) => Sight::Seen,
            (false, false) if !self.agreed.is_on(directory) => Sight::Unknown,
            (false, _) => Sight::Missing,
        }
    }

    pub fn is_copy(&self, directory: &Directory) -> bool {
        self.copy.is_on(directory)
    }

    pub fn settle(&self, directory: &Directory, sighting: Sighting) {
        self.confirmed.set(directory, sighting == Sighting::Confirmed);
        self.agreed.set(directory, sighting == Sighting::Agreed);
        self.copy.set(directory, sighting == Sighting::Denied);
    }

    /// A directory that is closed may pass its device's and inode's numbers on to a copy.
    pub fn forget_proof(&self, directory: &Directory) {
        self.confirmed.set(directory, false);
        self.agreed.set(directory, false);
    }

    /// Fails if the directory takes no file.
    pub fn hold(&self, directory: &Directory) -> io::Result<Sighting> {
        let Some(others) = self.others.get() else { return Ok(Sighting::NobodyKnows) };
        let trial = VisitId(rand::random());
        let sighting = directory.write_new(&visit_file(trial), &[]).map(|()| others.look_for(trial));
        _ = directory.remove(&visit_file(trial));
        let sighting = sighting.map(|sighting| match sighting {
            Sighting::Confirmed | Sighting::Denied => sighting,
            // A daemon has started in this very directory, so all hosts follow it, also those that can't say so now.
            _ if has_new_visit(directory, &others.visits()).unwrap_or(false) => Sighting::Confirmed,
            _ => sighting,
        });
        match sighting {
            Ok(answer @ (Sighting::Confirmed | Sighting::Agreed | Sighting::Denied)) => self.settle(directory, answer),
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
