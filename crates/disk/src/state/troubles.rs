//! What a disk waits for. No trouble outlives its cause: each is tried again, or ends with the task that has met it.

use crate::interface::command::Trouble;
use crate::interface::head::{Head, Tenure};
use blockpool_block::{SessionId, Time};
use blockpool_store::Epoch;
use std::rc::{Rc, Weak};

#[derive(Default)]
pub(crate) struct Troubles {
    /// Of the last look. The steward looks again for as long as there is one.
    pub look: Option<Trouble>,
    /// Of the last attempt, if that is recent.
    pub takeover: Option<Trouble>,
    /// Of a rescue, or of opening a closed disk, which the steward tries again.
    pub folder: Option<Trouble>,
    /// Only the owner sets these two, and it tries again.
    pub logging: Option<Trouble>,
    pub job: Option<Trouble>,
    /// The session that this host has tried to fence, with no success so far, and in which epoch. A later epoch
    /// may be another host's, and nothing here would try again.
    pub fencing: Option<(SessionId, Epoch)>,
    shown: Vec<Weak<Trouble>>,
    /// This is never cleared, and holds nothing up.
    pub read_failed_at: Option<Time>,
}

impl Troubles {
    /// Whether the folder lacks something that the owner needs in order to log.
    pub fn is_damaged(&self) -> bool {
        matches!(self.logging, Some(Trouble::Damaged(_)))
    }

    /// Whether the array is known to have lost something of the disk. The steward looks again until that is mended, and
    /// nobody else would report it, so the host must not forget such a disk.
    pub fn has_found_loss(&self, head: Option<&Head>) -> bool {
        let is_closed = head.is_some_and(|head| head.tenure == Tenure::Closed);
        match self.look {
            Some(Trouble::Damaged(_) | Trouble::WentBack { .. }) => true,
            // It may have been deleted.
            Some(Trouble::NoFolder) => false,
            _ => is_closed && matches!(self.folder, Some(Trouble::Damaged(_))),
        }
    }

    /// Reports a trouble of upkeep until the result is dropped.
    #[must_use]
    pub fn show(&mut self, trouble: Trouble) -> Rc<Trouble> {
        let trouble = Rc::new(trouble);
        self.shown.retain(|earlier| earlier.strong_count() > 0);
        self.shown.push(Rc::downgrade(&trouble));
        trouble
    }

    /// What keeps the disk from being served or logged. What holds a rescue up says more than the wait for it.
    pub fn of_serving(&self) -> Option<Trouble> {
        let all = [&self.look, &self.takeover, &self.folder, &self.logging].into_iter().flatten();
        all.min_by_key(|it| **it == Trouble::Rescuing).cloned()
    }

    pub fn unfenced(&self, head: Option<&Head>) -> Option<SessionId> {
        let ((session, epoch), head) = self.fencing.zip(head)?;
        (head.home_writer == Some(session) && head.epoch == epoch).then_some(session)
    }

    pub fn of_upkeep(&self, head: Option<&Head>) -> Option<Trouble> {
        self.unfenced(head).map(Trouble::Unfenced).or(self.job.clone()).or(self
            .shown
            .iter()
            .find_map(Weak::upgrade)
            .map(Rc::unwrap_or_clone))
    }
}
