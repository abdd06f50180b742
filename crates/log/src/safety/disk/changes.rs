//! Requests to change a disk's attachments (A2, A5, A6).
//!
//! A token stops being current only in a swap after which none of its writes can land. So any host that sees the change
//! in the record may answer for it, whoever has made it, and a swap of unknown outcome needs no care of its own.

use super::ownership::Ownership;
use crate::interface::client::AttachError;
use crate::interface::io::Io;
use crate::interface::message::Message;
use crate::interface::output::Output;
use crate::safety::metadata::record::{Record, Revised};
use blockpool_block::{AttachmentChange, Attachments, HostId, Standing, Time};
use std::time::Duration;

/// A request is answered this soon, and then forgotten. Otherwise a command that has long given up could revoke the
/// token of a VM that runs.
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
/// How long a change waits for a swap that is due anyway. A takeover may be stuck on the array, and a detach must work then.
const AWAIT_SWAP_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Changes(Vec<Change>);

struct Change {
    tag: u64,
    change: AttachmentChange,
    /// The attachments that the command has read, and how often they had changed.
    seen: (Attachments, u64),
    asked_at: Time,
}

/// What a change makes of the attachments.
#[derive(Clone, Copy)]
pub(crate) struct Wanted {
    pub attachments: Attachments,
    /// This host is to serve the disk afterwards.
    pub is_for_this_host: bool,
}

impl Wanted {
    pub fn changes_writer(&self, record: &Record) -> bool {
        self.attachments.current != record.attachments.current
    }

    /// Whether no write of a token that this removes can land once the swap has (A1). An owner numbers none meanwhile.
    pub fn is_safe(&self, record: &Record, ownership: &Ownership) -> bool {
        let has_no_writer = record.attachments.current.is_none();
        match ownership {
            _ if !self.changes_writer(record) => true,
            Ownership::Owner(owner) => !owner.has_uncommitted() || planted!(ChangeBeforeCommit),
            _ if planted!(ChangeWithoutSeal) => true,
            Ownership::Recovering(takeover) => has_no_writer || takeover.has_sealed(),
            // The owner of a clean record numbers nothing before a swap of its own.
            Ownership::None => has_no_writer || record.is_clean(),
        }
    }
}

impl Change {
    fn apply(&self, me: HostId, record: &Record) -> Result<Wanted, AttachError> {
        use AttachmentChange::{Attach, AttachIncoming, Detach, Resume, Retire};
        if record.deleted {
            return Err(AttachError::Deleted);
        }
        if let Attach(attachment) | Resume { attachment, .. } | AttachIncoming { attachment, .. } = self.change
            && record.attachments.standing(attachment.token) == Standing::Revoked
            && (record.attachments, record.attachment_changes) != self.seen
            && !planted!(LateAttachCounts)
        {
            return Err(AttachError::Overtaken);
        }
        let attachments = record.attachments.after(self.change).map_err(AttachError::Refused)?;
        let names_a_writer = !matches!(self.change, AttachIncoming { .. } | Detach(_) | Retire(_));
        let is_for_this_host = names_a_writer && attachments.current.is_some_and(|current| current.host == me);
        Ok(Wanted { attachments, is_for_this_host })
    }
}

impl Changes {
    pub fn push(&mut self, now: Time, tag: u64, seen: &Record, change: AttachmentChange) {
        self.0.push(Change { tag, change, seen: (seen.attachments, seen.attachment_changes), asked_at: now });
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// What each change that isn't refused would make of the record.
    fn results(&self, me: HostId, record: &Record) -> impl Iterator<Item = Wanted> {
        self.0.iter().filter_map(move |change| change.apply(me, record).ok())
    }

    /// That of the oldest change that the record lacks.
    pub fn wanted(&self, me: HostId, record: &Record) -> Option<Wanted> {
        self.results(me, record).find(|wanted| wanted.attachments != record.attachments)
    }

    pub fn is_any_for_this_host(&self, me: HostId, record: &Record) -> bool {
        self.results(me, record).any(|wanted| wanted.is_for_this_host)
    }

    pub fn may_await_swap(&self, now: Time) -> bool {
        self.0.iter().all(|change| now.since(change.asked_at) < AWAIT_SWAP_FOR)
    }

    /// For a host that doesn't own the disk: whether one can't be answered before a takeover.
    pub fn need_ownership(&self, me: HostId, record: &Record) -> bool {
        self.results(me, record).any(|wanted| wanted.is_for_this_host || !wanted.is_safe(record, &Ownership::None))
    }

    /// Answers those that are done, refused or overdue.
    pub fn answer(&mut self, io: &mut Io, known: &Revised, is_serving: bool) {
        let record = &known.record;
        self.0.retain(|change| {
            let result = match change.apply(io.me().host, record) {
                Ok(it) if it.attachments == record.attachments && (is_serving || !it.is_for_this_host) => {
                    if let Some(owner) = record.owner.filter(|owner| *owner != io.me()) {
                        io.send(owner, Message::Record(Box::new(known.clone())));
                    }
                    Ok(Box::new(known.clone()))
                }
                Ok(_) if io.now().since(change.asked_at) < ANSWER_WITHIN => return true,
                Ok(_) => Err(AttachError::NotYet),
                Err(error) => Err(error),
            };
            io.output(Output::AttachmentsChanged { tag: change.tag, result });
            false
        });
    }
}
