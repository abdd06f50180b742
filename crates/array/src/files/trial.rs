//! Showing that a directory is the one that the other hosts use (R19).
//!
//! A copy that is later than the latest visit has that too. Only a file that is made now tells it from the array.

use super::directory::{Attributes, Comparison, Directory};
use super::visits::{has_new_visit, has_visit, visit_file};
use blockpool_block::{Sight, VisitId};
use std::fs::File;
use std::io;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};

/// A mount that is silent for so long is taken for failed, which may be why it was replaced.
const FORMER_ANSWERS_WITHIN: Duration = Duration::from_secs(30);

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

/// Who must see a trial file that no host confirms or denies. Anything less is [`Sighting::Silence`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Quorum {
    /// The members that have an array.
    ThoseWhoCanTell,
    /// All that are neither off nor forgotten, since one that is away or has no mount may come back with the array.
    EveryHost,
}

/// The other running hosts.
pub trait Others: Send + Sync {
    /// It may block.
    fn look_for(&self, trial: VisitId, quorum: Quorum) -> Sighting;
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

    /// Whether it may be a copy, and no trial has ever cleared it.
    pub fn is_doubted(&self, directory: &Directory) -> bool {
        let is_cleared = || self.confirmed.is_on(directory) || self.agreed.is_on(directory);
        self.is_copy(directory) || may_be_other_folder(directory) && !is_cleared()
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

    /// Begins to find out whether `new` is only a new mount of the former directory.
    pub fn compare(&self, former: &Arc<Directory>, new: &Directory) -> Option<Comparison> {
        self.others.get()?;
        if !self.confirmed.is_on(former) && !self.agreed.is_on(former) && may_be_other_folder(former) {
            // Its doubt passes on to any directory but the one that it had replaced.
            let is_back = |it: &Comparison| {
                let markers = it.marker_of_failed.get().zip(new.marker.as_ref());
                has_visit(new, it.trial).unwrap_or(false) || markers.is_some_and(|(old, new)| old.may_be_same_file(new))
            };
            return former.comparison.clone().filter(|it| !is_back(it));
        }
        let has_other_marker =
            former.marker.zip(new.marker).is_some_and(|(former, new)| !former.may_be_same_file(&new));
        let (former, new) = (former.clone(), Directory::open(&new.path(), new.generation).ok()?);
        let (differs, trial) = (Arc::<OnceLock<bool>>::default(), VisitId(rand::random()));
        let (began, marker_of_failed) = (Instant::now(), Arc::default());
        let comparison = Comparison { trial, began, differs: differs.clone(), has_other_marker, marker_of_failed };
        let marker_of_failed = comparison.marker_of_failed.clone();
        let compare = move || {
            let is_other = match File::create_new(former.join(visit_file(trial))) {
                Ok(_) => has_visit(&new, trial).map_or(has_other_marker, |is_seen| !is_seen),
                Err(_) => {
                    former.marker.into_iter().for_each(|marker| _ = marker_of_failed.set(marker));
                    has_other_marker
                }
            };
            if !*differs.get_or_init(|| is_other) {
                _ = former.remove(&visit_file(trial));
            }
        };
        std::thread::Builder::new().spawn(compare).ok().map(|_| comparison)
    }

    /// Fails if the directory takes no file.
    pub fn hold(&self, directory: &Directory) -> io::Result<Sighting> {
        let Some(others) = self.others.get() else { return Ok(Sighting::NobodyKnows) };
        let trial = VisitId(rand::random());
        let may_be_copy = self.is_copy(directory) || may_be_other_folder(directory);
        let quorum = if may_be_copy { Quorum::EveryHost } else { Quorum::ThoseWhoCanTell };
        let sighting = directory.write_new(&visit_file(trial), &[]).map(|()| match others.look_for(trial, quorum) {
            // An array that has lost the file meanwhile would be refused for as long as etcd or a host is away.
            Sighting::Denied if !has_visit(directory, trial).unwrap_or(false) => Sighting::Silence,
            sighting => sighting,
        });
        _ = directory.remove(&visit_file(trial));
        let sighting = sighting.map(|sighting| match sighting {
            Sighting::Confirmed | Sighting::Denied => sighting,
            _ => {
                // A daemon has started in this very directory, so all hosts follow it, also those that can't say so
                // now. A replica that is being refreshed gets that visit too, so it settles no doubt.
                let has_new_visit = has_new_visit(directory, &others.visits()).unwrap_or(false);
                if sighting == Sighting::Silence && has_new_visit && !self.is_doubted(directory) {
                    Sighting::Confirmed
                } else {
                    sighting
                }
            }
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

/// Whether it differs from the directory that it has replaced, or that is still being found out.
pub(super) fn may_be_other_folder(directory: &Directory) -> bool {
    let Some(Comparison { began, differs, has_other_marker, .. }) = &directory.comparison else { return false };
    differs.get().copied().unwrap_or_else(|| *has_other_marker || began.elapsed() < FORMER_ANSWERS_WITHIN)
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
