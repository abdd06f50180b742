//! Requests to flush on its volume all that a disk has acknowledged.

use super::ownership::Ownership;
use crate::interface::client::DrainError;
use crate::interface::ids::Version;
use crate::interface::io::Io;
use crate::interface::output::Output;
use crate::policy::members::hosts::Hosts;
use crate::policy::members::membership::Liveness;
use crate::safety::contents::disk_contents::DiskContents;
use crate::safety::metadata::record::Record;
use crate::safety::metadata::view::{RecordView, Ticket};
use blockpool_block::Incarnation;

#[derive(Default)]
pub(crate) struct Drains(Vec<Drain>);

struct Drain {
    tag: u64,
    /// A host that only believes itself the owner knows nothing of the latest writes, so the record is read first (R9).
    ticket: Ticket,
    /// The last write that the present owner must flush.
    through: Option<Version>,
    /// The mark of the record that the asker had, if that was clean. The asker has compared it with the array (R25).
    checked_mark: Option<Version>,
}

impl Drains {
    pub fn push(&mut self, view: &mut RecordView, tag: u64, asked_with: &Record) {
        let checked_mark = asked_with.is_clean().then_some(asked_with.logged);
        self.0.push(Drain { tag, ticket: view.read_again(), through: None, checked_mark });
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether one is still unanswered although the record has been read for it.
    pub fn need_an_owner(&self, view: &RecordView) -> bool {
        self.0.iter().any(|drain| view.has_read(drain.ticket))
    }

    /// Whether all the writes that they wait for are logged.
    pub fn are_logged(&self, contents: &DiskContents) -> bool {
        self.0.iter().all(|drain| drain.through.is_some_and(|through| contents.has_logged(through)))
    }

    /// An ownership has ended. If this host owns the disk again, each must wait for all that is committed by then.
    pub fn restart(&mut self) {
        self.0.iter_mut().for_each(|drain| drain.through = None);
    }

    /// Answers those that are done, or that another host must do.
    pub fn step(
        &mut self,
        io: &mut Io,
        hosts: &Hosts,
        view: &mut RecordView,
        ownership: &mut Ownership,
        clients: usize,
    ) {
        self.0.retain_mut(|drain| {
            let Some(result) = drain.result(io.me(), hosts, view, ownership, clients) else { return true };
            io.output(Output::Drained { tag: drain.tag, result });
            false
        });
    }
}

impl Drain {
    /// None while it has to wait.
    fn result(
        &mut self,
        me: Incarnation,
        hosts: &Hosts,
        view: &mut RecordView,
        ownership: &mut Ownership,
        clients: usize,
    ) -> Option<Result<(), DrainError>> {
        let record = view.record();
        let mut is_record_fresh = view.has_read(self.ticket);
        if planted!(DrainWithoutRead) {
            is_record_fresh = true;
        }
        if record.deleted {
            return Some(Err(DrainError::Deleted));
        } else if !is_record_fresh {
            return None;
        } else if record.is_clean() {
            // Another host has made the record clean since the asker read it, and nobody here has seen that the array
            // agrees. Sending the asker to that host makes it read the record again, and check.
            let other = record.owner.filter(|owner| *owner != me && self.checked_mark != Some(record.logged));
            return Some(other.map_or(Ok(()), |owner| Err(DrainError::OwnedBy(owner))));
        }
        match ownership {
            Ownership::Owner(owner) if !record.is_recovering() => {
                let through = *self.through.get_or_insert(owner.contents().committed());
                // An unused disk's record is made clean too, so that every host may be switched off afterwards.
                let waits_for_clean_record = clients == 0;
                if !owner.contents().has_applied(through) || owner.has_leftovers() || waits_for_clean_record {
                    return None;
                }
                // Until a note has them, damage to a batch would hide which blocks it has put on the volume (R24).
                if !planted!(DrainWithoutNote) && !owner.ask_for_note(through) {
                    return None;
                }
                // The record must have the mark (R25), which any swap records.
                let is_recorded = record.logged >= through.min(owner.logged_mark()) || planted!(DrainRecordsNoMark);
                if !is_recorded && view.is_settled() {
                    view.propose(|_| ());
                }
                is_recorded.then_some(Ok(()))
            }
            Ownership::None => {
                let is_reachable = |owner: &Incarnation| *owner != me && hosts.liveness(*owner) == Liveness::Listed;
                record.owner.filter(is_reachable).map(|owner| Err(DrainError::OwnedBy(owner)))
            }
            _ => None,
        }
    }
}
