//! Requests to flush all that a disk has acknowledged.

use crate::context::Context;
use crate::interface::client::DrainError;
use crate::interface::io::Output;
use crate::policy::members::liveness::Liveness;
use crate::safety::contents::entries::Version;
use crate::safety::disk::{Disk, Ownership};
use crate::safety::metadata::view::Ticket;

pub(crate) struct Drain {
    tag: u64,
    /// A host that only believes itself the owner knows nothing of the latest writes, so the record is read first.
    ticket: Ticket,
    /// The last write that this owner must flush.
    through: Option<Version>,
}

impl Disk {
    pub fn drain(&mut self, tag: u64) {
        self.drains.push(Drain { tag, ticket: self.view.read_again(), through: None });
    }

    pub(crate) fn drains_need_an_owner(&self) -> bool {
        self.drains.iter().any(|drain| self.view.has_read(drain.ticket))
    }

    pub(crate) fn restart_drains(&mut self) {
        self.drains.iter_mut().for_each(|drain| drain.through = None);
    }

    pub(crate) fn step_drains(&mut self, cx: &mut Context) {
        let (record, clients) = (self.view.record(), self.writes.clients());
        self.drains.retain_mut(|drain| {
            let result = match (&self.ownership, record.owner) {
                _ if record.deleted => Err(DrainError::Deleted),
                _ if !self.view.has_read(drain.ticket) && !planted!(DrainWithoutRead) => return true,
                _ if record.is_clean() => Ok(()),
                (Ownership::Owner(owner), _) if !record.is_recovering() => {
                    let has_flushed = owner.has_flushed(*drain.through.get_or_insert(owner.committed()));
                    // An unused disk's record is made clean too, so that every host may be switched off afterwards.
                    if !has_flushed || clients == 0 && !owner.has_uncommitted() {
                        return true;
                    }
                    Ok(())
                }
                (Ownership::None, Some(owner))
                    if owner != cx.me && cx.failure_detector.liveness(owner) == Liveness::Listed =>
                {
                    Err(DrainError::OwnedBy(owner))
                }
                _ => return true,
            };
            cx.io.output(Output::Drained { tag: drain.tag, result });
            false
        });
    }
}
