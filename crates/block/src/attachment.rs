//! Who may write to a disk. Only commands change that, and no NBD traffic does (A1 to A6 in docs/design.md).

use crate::HostId;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;

const LONGEST_NAME: usize = 64;

/// Names one attachment. The command draws it at random, so a repeated request recognises its own work.
/// It is written as 16 hexadecimal digits, and is no secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Token(pub u64);

/// The NAME of `attach --as NAME`. Only its hash is kept, so that an attachment has a fixed size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttachmentName(pub u64);

/// The right to write to a disk through one host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    pub token: Token,
    /// Not an incarnation, because a VM outlives a restart of its host's daemon.
    pub host: HostId,
    pub name: Option<AttachmentName>,
    /// Its connections may be open side by side. Otherwise each handshake ends the earlier ones (A3).
    pub multi_conn: bool,
}

/// A disk's attachments (A1).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachments {
    pub current: Option<Attachment>,
    /// That of a migration's destination.
    pub incoming: Option<Attachment>,
    /// The token that is current, or was so last. No other has written since. None if the disk's content has been
    /// replaced since then, as by a reopen. A save puts the name of its memory here, which a reserved token leaves.
    pub last_writer: Option<Token>,
}

/// What a token allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Current,
    /// Its reads are answered, and writes that would change the disk wait for a handover (A5).
    Incoming,
    /// For good, since no token is used twice.
    Revoked,
}

/// What a command asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttachmentChange {
    /// Makes this one current, and removes all others (A2).
    Attach(Attachment),
    /// The same, for a VM whose memory was saved under the token `after`. It needs the disk as it has left it.
    Resume { attachment: Attachment, after: Token },
    /// The first half of a `Resume`, for a guest that doesn't run yet. The memory can still be resumed elsewhere, until a
    /// `Resume` of this attachment follows.
    Reserve { attachment: Attachment, after: Token },
    /// Adds the incoming one (A5). `from` is the host that the caller believes to have the current one.
    AttachIncoming { attachment: Attachment, from: Option<HostId> },
    /// Removes this one and no other (A6).
    Detach(Token),
    /// The same, for a VM that has ended with no save. No memory can then be resumed after this token.
    Retire(Token),
    /// The same, for a VM that is saved. It can be resumed only after `memory`, which names one copy of its memory.
    Save { token: Token, memory: Token },
    /// If this one is current, removes it and makes the incoming one current (A6).
    HandoverFrom(Token),
    /// The same, if this one is incoming (A6).
    HandoverTo(Token),
    /// Like a `Save`, for a start whose guest has never had the disk. The disk also gets its earlier version back, so that
    /// its pinned names hold again. It is refused if the token has written (A7), and needs floor 2.
    Undo { token: Token, last_writer: Token, version: Token },
    /// Leaves the attachments as they are. If this one is incoming, its migration has come at least so far. It needs floor 2.
    Note(Token, Migration),
}

/// What is known of the writes of an incoming token and its source (A7). It only ever advances.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Migration {
    #[default]
    Begun,
    /// A write of the destination has waited for the handover, so the source should have stopped.
    DestinationWaits,
    /// The source has written since.
    SourceHasRun,
}

/// Why the attachments can't be changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("it has the incoming attachment {} already", .0.token)]
    AlreadyIncoming(Attachment),
    #[error("it has no current attachment to migrate from")]
    NothingCurrent,
    #[error("its current attachment has the same host and name")]
    SameExport,
    #[error("its current attachment is on another host than the source")]
    OtherSource(Attachment),
    #[error("it has had another writer since the VM's memory was saved")]
    ChangedSince,
    #[error("the start that was to be undone has written to it")]
    HasWritten,
    #[error("the source has written to it since the destination's writes began to wait")]
    SourceHasRun,
}

impl AttachmentChange {
    /// The attachment that it may add.
    pub fn addition(self) -> Option<Attachment> {
        use AttachmentChange::*;
        match self {
            Attach(attachment)
            | Resume { attachment, .. }
            | Reserve { attachment, .. }
            | AttachIncoming { attachment, .. } => Some(attachment),
            Detach(_) | Retire(_) | Save { .. } | Undo { .. } | HandoverFrom(_) | HandoverTo(_) | Note(..) => None,
        }
    }
}

impl Attachments {
    pub fn iter(&self) -> impl Iterator<Item = &Attachment> {
        self.current.iter().chain(&self.incoming)
    }

    pub fn is_empty(&self) -> bool {
        self.iter().next().is_none()
    }

    pub fn standing(&self, token: Token) -> Standing {
        let has_token = |slot: Option<Attachment>| slot.is_some_and(|attachment| attachment.token == token);
        match (has_token(self.current), has_token(self.incoming)) {
            (true, _) => Standing::Current,
            (_, true) => Standing::Incoming,
            _ => Standing::Revoked,
        }
    }

    /// The attachments after a change. A change that has been made, or whose token is gone, leaves them as they are.
    pub fn after(self, change: AttachmentChange) -> Result<Attachments, Refusal> {
        use AttachmentChange::{
            Attach, AttachIncoming, Detach, HandoverFrom, HandoverTo, Note, Reserve, Resume, Retire, Save, Undo,
        };
        let (Attach(Attachment { token, .. })
        | Resume { attachment: Attachment { token, .. }, .. }
        | AttachIncoming { attachment: Attachment { token, .. }, .. }
        | Reserve { attachment: Attachment { token, .. }, .. }
        | Save { token, .. }
        | Undo { token, .. }
        | Note(token, _)
        | Detach(token)
        | Retire(token)
        | HandoverFrom(token)
        | HandoverTo(token)) = change;
        Ok(match (change, self.standing(token)) {
            (Resume { after, .. } | Reserve { after, .. }, Standing::Revoked) if self.last_writer != Some(after) => {
                return Err(Refusal::ChangedSince);
            }
            (Attach(attachment) | Resume { attachment, .. }, Standing::Revoked) => self.with_only(Some(attachment)),
            (Reserve { attachment, after }, Standing::Revoked) => {
                Attachments { last_writer: Some(after), ..self.with_only(Some(attachment)) }
            }
            (Resume { .. }, Standing::Current) => Attachments { last_writer: Some(token), ..self },
            (AttachIncoming { attachment, from }, Standing::Revoked) => self.with_incoming(attachment, from)?,
            (Detach(_), Standing::Current) if crate::planted!(DetachHandsOver) => self.with_only(self.incoming),
            (Detach(_), Standing::Current) => Attachments { current: None, ..self },
            (Detach(_), Standing::Incoming) => Attachments { incoming: None, ..self },
            (Retire(_), _) if self.last_writer == Some(token) => {
                Attachments { last_writer: Some(token.retired()), ..self.after(Detach(token))? }
            }
            (Save { memory, .. }, _) if self.last_writer == Some(token) => {
                Attachments { last_writer: Some(memory), ..self.after(Detach(token))? }
            }
            (Retire(_) | Save { .. }, _) => self.after(Detach(token))?,
            (Undo { last_writer, .. }, _) => self.after(Save { token, memory: last_writer })?,
            (HandoverFrom(_), Standing::Current) | (HandoverTo(_), Standing::Incoming) => self.with_only(self.incoming),
            _ => self,
        })
    }

    fn with_only(self, current: Option<Attachment>) -> Attachments {
        Attachments { current, incoming: None, last_writer: current.map(|current| current.token).or(self.last_writer) }
    }

    fn with_incoming(self, new: Attachment, from: Option<HostId>) -> Result<Attachments, Refusal> {
        if let Some(incoming) = self.incoming {
            return Err(Refusal::AlreadyIncoming(incoming));
        }
        let current = self.current.ok_or(Refusal::NothingCurrent)?;
        if new.name.is_some() && (new.host, new.name) == (current.host, current.name) {
            return Err(Refusal::SameExport);
        }
        if from.is_some_and(|source| source != current.host) {
            return Err(Refusal::OtherSource(current));
        }
        Ok(Attachments { incoming: Some(new), ..self })
    }
}

impl Token {
    /// Stands for this one as the last writer. No saved memory names it, since tokens are drawn at random.
    pub fn retired(self) -> Token {
        Token(!self.0)
    }
}

impl fmt::Display for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for Token {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Token, Self::Err> {
        let has_form = text.len() == 16 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let number = u64::from_str_radix(text, 16).ok().filter(|_| has_form);
        number.map(Token).ok_or("a token has 16 hexadecimal digits; `blockpool disk list --json` shows them")
    }
}

impl FromStr for AttachmentName {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<AttachmentName, Self::Err> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
        if !(1..=LONGEST_NAME).contains(&text.len()) || !text.bytes().all(is_allowed) {
            return Err("a name has 1 to 64 letters, digits, dots, dashes and underscores");
        }
        if text.parse::<Token>().is_ok() {
            return Err("a name of 16 hexadecimal digits would be taken for a token");
        }
        Ok(AttachmentName(u64::from_le_bytes(blake3::hash(text.as_bytes()).as_bytes().as_chunks().0[0])))
    }
}

#[cfg(test)]
mod tests {
    use super::AttachmentChange::*;
    use super::*;

    const SOURCE: Attachment = on_host(1);
    const DESTINATION: Attachment = on_host(2);
    const OTHER: Attachment = on_host(3);
    const INCOMING: AttachmentChange = AttachIncoming { attachment: DESTINATION, from: None };

    const fn on_host(number: u32) -> Attachment {
        Attachment { token: Token(number as u64), host: HostId(number), name: None, multi_conn: false }
    }

    fn after(changes: &[AttachmentChange]) -> Result<Attachments, Refusal> {
        changes.iter().try_fold(Attachments::default(), |attachments, change| attachments.after(*change))
    }

    /// The current and the incoming attachment, after these changes of a disk that is being migrated.
    fn migrating_and_then(changes: &[AttachmentChange]) -> (Option<Attachment>, Option<Attachment>) {
        let attachments = after(&[&[Attach(SOURCE), INCOMING], changes].concat()).unwrap();
        (attachments.current, attachments.incoming)
    }

    #[test]
    fn an_attach_removes_all_other_tokens() {
        let attachments = after(&[Attach(SOURCE), INCOMING, Attach(OTHER)]).unwrap();
        let standings = [SOURCE, DESTINATION, OTHER].map(|attachment| attachments.standing(attachment.token));
        assert_eq!(standings, [Standing::Revoked, Standing::Revoked, Standing::Current]);
    }

    #[test]
    fn either_handover_makes_the_incoming_token_current() {
        for handover in [HandoverFrom(SOURCE.token), HandoverTo(DESTINATION.token)] {
            assert_eq!(migrating_and_then(&[handover]), (Some(DESTINATION), None));
        }
        assert!(after(&[Attach(SOURCE), HandoverFrom(SOURCE.token)]).unwrap().is_empty());
    }

    #[test]
    fn a_detach_removes_one_token_and_promotes_none() {
        assert_eq!(migrating_and_then(&[Detach(DESTINATION.token)]), (Some(SOURCE), None));
        assert_eq!(migrating_and_then(&[Detach(SOURCE.token)]), (None, Some(DESTINATION)));
        assert_eq!(migrating_and_then(&[Detach(SOURCE.token), HandoverFrom(SOURCE.token)]), (None, Some(DESTINATION)));
        assert_eq!(
            migrating_and_then(&[Detach(SOURCE.token), HandoverTo(DESTINATION.token)]),
            (Some(DESTINATION), None)
        );
    }

    #[test]
    fn nothing_resumes_after_a_retired_token() {
        let resume = Resume { attachment: OTHER, after: SOURCE.token };
        for earlier in [Attach(SOURCE), INCOMING, Detach(SOURCE.token), Retire(SOURCE.token)] {
            assert_eq!(after(&[Attach(SOURCE), earlier, Retire(SOURCE.token), resume]), Err(Refusal::ChangedSince));
        }
        assert_eq!(migrating_and_then(&[Retire(SOURCE.token)]), (None, Some(DESTINATION)));
        // A destination that ends has written nothing, and leaves the source's memory valid.
        assert_eq!(migrating_and_then(&[Retire(DESTINATION.token)]), (Some(SOURCE), None));
        assert_eq!(migrating_and_then(&[Retire(DESTINATION.token), resume]), (Some(OTHER), None));
    }

    #[test]
    fn a_command_for_a_token_in_another_role_does_nothing() {
        for change in [HandoverFrom(DESTINATION.token), HandoverTo(SOURCE.token), Detach(OTHER.token)] {
            assert_eq!(migrating_and_then(&[change]), (Some(SOURCE), Some(DESTINATION)));
        }
    }

    #[test]
    fn a_repeated_command_leaves_the_next_migration_alone() {
        let next = AttachIncoming { attachment: OTHER, from: None };
        for late in [HandoverFrom(SOURCE.token), HandoverTo(DESTINATION.token), Detach(SOURCE.token), INCOMING, next] {
            assert_eq!(migrating_and_then(&[HandoverFrom(SOURCE.token), next, late]), (Some(DESTINATION), Some(OTHER)));
        }
        assert_eq!(migrating_and_then(&[Attach(SOURCE)]), (Some(SOURCE), Some(DESTINATION)));
    }

    #[test]
    fn an_incoming_token_needs_its_source_and_a_free_place_and_an_export_of_its_own() {
        let incoming = |attachment, from| AttachIncoming { attachment, from };
        assert_eq!(after(&[INCOMING]), Err(Refusal::NothingCurrent));
        assert_eq!(
            after(&[Attach(SOURCE), INCOMING, incoming(OTHER, None)]),
            Err(Refusal::AlreadyIncoming(DESTINATION))
        );
        assert_eq!(
            after(&[Attach(SOURCE), incoming(DESTINATION, Some(OTHER.host))]),
            Err(Refusal::OtherSource(SOURCE))
        );
        assert!(after(&[Attach(SOURCE), incoming(DESTINATION, Some(SOURCE.host))]).is_ok());

        let beside = Attachment { host: SOURCE.host, ..DESTINATION };
        let named = |attachment, name: &str| Attachment { name: name.parse().ok(), ..attachment };
        let source = Attach(named(SOURCE, "vm"));
        assert_eq!(after(&[source, incoming(named(beside, "vm"), None)]), Err(Refusal::SameExport));
        assert!(after(&[source, incoming(named(beside, "other"), None)]).is_ok());
        assert!(after(&[source, incoming(named(DESTINATION, "vm"), None)]).is_ok());
        assert!(after(&[Attach(SOURCE), incoming(beside, None)]).is_ok());
    }

    #[test]
    fn saved_memory_is_resumed_only_after_the_disks_last_writer() {
        let resume = Resume { attachment: OTHER, after: SOURCE.token };
        assert_eq!(migrating_and_then(&[Detach(SOURCE.token), resume, resume]), (Some(OTHER), None));
        assert_eq!(after(&[resume]), Err(Refusal::ChangedSince));
        let written_since = [Attach(SOURCE), Attach(DESTINATION), Detach(DESTINATION.token), resume];
        assert_eq!(after(&written_since), Err(Refusal::ChangedSince));
    }

    #[test]
    fn a_save_can_be_reserved_again_until_it_is_resumed() {
        let (memory, token) = (Token(9), SOURCE.token);
        let reserve = |attachment| Reserve { attachment, after: memory };
        let saved_and_then = |more: &[_]| after(&[&[Attach(SOURCE), Save { token, memory }], more].concat());
        assert_eq!(saved_and_then(&[Reserve { attachment: OTHER, after: token }]), Err(Refusal::ChangedSince));
        for ending in [reserve(DESTINATION), Retire(DESTINATION.token), Save { token, memory }] {
            assert_eq!(saved_and_then(&[reserve(DESTINATION), ending, reserve(OTHER)]).unwrap().current, Some(OTHER));
        }
        let resume = Resume { attachment: DESTINATION, after: memory };
        assert_eq!(saved_and_then(&[reserve(DESTINATION), resume, reserve(OTHER)]), Err(Refusal::ChangedSince));
    }

    #[test]
    fn no_text_is_both_a_token_and_a_name() {
        let token = Token(0xab).to_string();
        assert_eq!((token.as_str(), token.parse()), ("00000000000000ab", Ok(Token(0xab))));
        for text in ["ab", "+0000000000000ab", "00000000000000ag", "000000000000000ab"] {
            assert!(text.parse::<Token>().is_err(), "{text}");
        }
        for text in ["", &token, "a@b", "a/b", "\u{e9}", &"n".repeat(LONGEST_NAME + 1)] {
            assert!(text.parse::<AttachmentName>().is_err(), "{text}");
        }
        assert_ne!("vm-1.a_b".parse::<AttachmentName>().unwrap(), "n".repeat(LONGEST_NAME).parse().unwrap());
    }
}
