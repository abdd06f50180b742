//! What follows from one head to the next. Hosts and commands both make their heads here.

use super::head::{Head, Switches, Tenure, VmMarks};
use blockpool_block::{AttachmentChange, Attachments, Migration, Refusal, Standing, Token};
use blockpool_store::{Epoch, Position};

/// What the maker of a head decides.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Succession {
    pub tenure: Tenure,
    pub base: Position,
    pub attachments: Attachments,
    pub marks: VmMarks,
    pub switches: Switches,
    /// Counts only if the disk is closed.
    pub needs_upkeep: bool,
    /// It begins a reset, a revert or a reopen (D16).
    pub replaces_content: bool,
}

impl Head {
    /// The succession that changes nothing.
    pub fn as_it_is(&self) -> Succession {
        let Head { tenure, base, attachments, marks, switches, needs_upkeep, .. } = self.clone();
        Succession { tenure, base, attachments, marks, switches, needs_upkeep, replaces_content: false }
    }

    /// What only an owner can know stays as it is: its log, its peers' absence, and the home writer.
    pub fn successor(&self, epoch: Epoch, next: Succession) -> Head {
        let Succession { tenure, base, attachments, marks, switches, needs_upkeep, replaces_content } = next;
        // D12. A reset that was allowed by that switch may still be on its way.
        let ends_auto_reset = self.switches.auto_reset && !switches.auto_reset;
        let keeps_attachments =
            (attachments, marks) == (self.attachments, self.marks) && !replaces_content && !ends_auto_reset;
        let saved = marks.saved && !replaces_content;
        // That mark ends with its VM.
        let restarts_at_poweroff = marks.restarts_at_poweroff && (saved || !attachments.is_empty());
        let has_new_writer = attachments.current.is_some() && attachments.current != self.attachments.current;
        let head = Head {
            base,
            has_written: self.has_written && !has_new_writer && !replaces_content,
            migration: if attachments.incoming == self.attachments.incoming {
                self.migration
            } else {
                Migration::Begun
            },
            attachments,
            attachments_since: if keeps_attachments { self.attachments_since } else { epoch.number },
            marks: VmMarks { saved, restarts_at_poweroff, ..marks },
            content_since: if replaces_content { epoch.number } else { self.content_since },
            needs_upkeep: needs_upkeep && tenure == Tenure::Closed,
            switches,
            tenure,
            ..self.clone()
        };
        let head = head.renewed(epoch);
        // Only a site that has raised its floor has such a head.
        if self.stored_version.is_some() { head.with_version_after(self) } else { head }
    }

    /// For a successor of `before`, on a site that has reached [`Head::VERSION_FLOOR`].
    pub fn with_version_after(self, before: &Head) -> Head {
        let current = |head: &Head| head.attachments.current.map(|current| current.token);
        let version = match current(&self) {
            _ if self.starts_afresh() => Some(Token(self.epoch.nonce)),
            Some(token) if current(before) != Some(token) => Some(token),
            _ => before.version(),
        };
        self.with_version(version)
    }

    /// [`Attachments::after`], unless what a token has written forbids the change (A7).
    pub fn attachments_after(&self, change: AttachmentChange) -> Result<Attachments, Refusal> {
        match change {
            AttachmentChange::Undo { token, .. } if self.is_written_by(token) => Err(Refusal::HasWritten),
            AttachmentChange::HandoverTo(token) if self.has_source_run(token) => Err(Refusal::SourceHasRun),
            _ => self.attachments.after(change),
        }
    }

    pub fn is_written_by(&self, token: Token) -> bool {
        self.has_written && self.attachments.last_writer == Some(token)
    }

    pub fn has_source_run(&self, incoming: Token) -> bool {
        self.migration == Migration::SourceHasRun && self.attachments.standing(incoming) == Standing::Incoming
    }

    /// What a change does besides the attachments. An undo gives back the version that its attach has replaced.
    pub fn after_change(self, change: Option<AttachmentChange>) -> Head {
        match change {
            Some(AttachmentChange::Note(token, noted)) if self.attachments.standing(token) == Standing::Incoming => {
                Head { migration: self.migration.max(noted), ..self }
            }
            Some(AttachmentChange::Undo { token, version, .. }) if self.stored_version == Some(token) => {
                self.with_version(Some(version))
            }
            _ => self,
        }
    }

    fn with_version(self, version: Option<Token>) -> Head {
        let has_room = self.attachments.iter().count() < 2;
        Head { stored_version: version.filter(|version| has_room && version.0 != 0), ..self }
    }

    /// The same, once its current token is known to have written in this epoch (A2, A7). None if that would change nothing.
    pub fn after_write(&self, has_version_floor: bool) -> Option<Head> {
        // A closed disk takes no writes.
        self.attachments.current.and(self.owner())?;
        let mut head = self.clone();
        head.has_written |= has_version_floor || self.stored_version.is_some();
        if self.migration == Migration::DestinationWaits {
            head.migration = Migration::SourceHasRun;
        }
        if let Some(reserved) = self.reserved() {
            head.attachments.last_writer = Some(reserved);
            (head.marks.used, head.marks.saved) = (true, false);
        }
        (head != *self).then_some(head)
    }
}
