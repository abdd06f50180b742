//! A disk's head, and its name on the array.
//!
//! The name is `h3-`, the epoch's number in ten digits, a dash, and 150 bytes in URL-safe Base64. Numbers are
//! big-endian, and what is absent is zeros.
//!
//! | bytes | field |
//! |--:|---|
//! | 8 | the epoch's nonce |
//! | 1 | the number of holders, or 255 for a deleted disk |
//! | 5 × 8 | the holders: host and run |
//! | 30 | the base, without its check |
//! | 3 | flags, from the lowest bit: see below |
//! | 2 × 20 | the current and the incoming attachment: token, host, name |
//! | 8 | the last writer's token |
//! | 4 | the number of the epoch that last changed the attachments or the VM's marks, or switched auto-reset off |
//! | 8 | the home writer's session |
//! | 4 | the number of the epoch of the last reset, revert or reopen |
//! | 4 | the start of the BLAKE3 hash of the epoch's number and all the above |
//!
//! The first byte of flags has durable flush, write-through, needs upkeep, undoes strays, auto-reset, used, saved and
//! overlaid. The second has present, named and multi-conn for each attachment, and then whether there is a last writer
//! and a home writer. The third has whether the owner is alone, whether the epoch inherited a log, and whether the VM
//! restarts at poweroff. From floor 2 it goes on with whether the token has written, whether a migration's destination waits,
//! and whether its source has run since. Two bits are spare. An earlier release refuses a head that has a bit which it
//! doesn't know, so that may be set only once the site's floor has been raised.
//!
//! From floor 2, the token field of an absent attachment holds the disk's version: that of the incoming one, or else that
//! of the current one.
//!
//! An `h2-` name has the same fields. Its hash lacks the `h3` with which the present one begins, and its prefix
//! says that 0.3.0 made the epoch.
//!
//! An `h1-` name is as long, so that it can be renamed on a full array. Its base has its check. Each attachment, the last
//! writer and the home writer follow a byte with their own flags. The first five flags take the place of the last epoch.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use blockpool_block::{
    Attachment, AttachmentName, Attachments, HeadName, HostId, Incarnation, Migration, SessionId, Token,
};
use blockpool_store::{Epoch, Position};
use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};

/// A head has room for the owner and this many peers (D9).
pub const MAX_REPLICAS: usize = 4;

const FIELD_BYTES: usize = 146;
const CHECK_BYTES: usize = 4;
const DELETED: u8 = 255;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "HeadName", try_from = "HeadName")]
pub struct Head {
    pub epoch: Epoch,
    pub tenure: Tenure,
    /// The position at which the epoch starts.
    pub base: Position,
    pub attachments: Attachments,
    pub marks: VmMarks,
    /// The number of the epoch that last changed the attachments or the marks, or switched auto-reset off.
    pub attachments_since: u32,
    /// The number of the epoch that made the disk, or began its last reset, revert or reopen. A connection or a command
    /// from before that was about other content (D16).
    pub content_since: u32,
    /// See [`Head::version`]. It is None below [`Head::VERSION_FLOOR`], and while there are two attachments, which leave it
    /// no room. It is never zero.
    pub stored_version: Option<Token>,
    /// The token that was current last has written in an earlier epoch (A7). It is false below [`Head::VERSION_FLOOR`].
    pub has_written: bool,
    /// That of the incoming token, by the earlier epochs' logs (A7). It doesn't advance below [`Head::VERSION_FLOOR`].
    pub migration: Migration,
    /// The only session that may write a plain disk's home volume (S13).
    pub home_writer: Option<SessionId>,
    pub switches: Switches,
    /// It is closed, and may have write-back, cleaning or fingerprinting to do (D6). This is only a hint.
    pub needs_upkeep: bool,
    /// Its log may still hold what takes given-up writes off the home volume, so a reopen must make that again (D4).
    pub undoes_strays: bool,
    /// Its owner has no peer and takes no writes, so the base is all that counts, and a taker needs no holder (S15). It is
    /// false where N is 0, since writes are taken there.
    pub is_alone: bool,
    /// Its owner began with writes from the previous epoch's log, which the base lacks.
    pub inherits_log: bool,
    pub format: HeadFormat,
}

/// A head is renamed by its name, so it keeps the format in which it was found. New heads have the third.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HeadFormat {
    First = 1,
    Second = 2,
    Third = 3,
}

/// What VMs' managers know of a disk's content. Commands decide by it when to reset the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VmMarks {
    /// A VM may have run on it since the last reset or revert that has counted.
    pub used: bool,
    /// A VM's saved memory needs it as it is. A reset, a revert or a reopen ends that.
    pub saved: bool,
    /// An overlay needs it as it is.
    pub overlaid: bool,
    /// The attached VM starts again when its guest powers off, and its manager is not told.
    #[serde(default)]
    pub restarts_at_poweroff: bool,
}

/// A mark with None stays as it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarkChange {
    pub used: Option<bool>,
    pub saved: Option<bool>,
    pub overlaid: Option<bool>,
    pub restarts_at_poweroff: Option<bool>,
}

impl MarkChange {
    pub const NONE: MarkChange = MarkChange { used: None, saved: None, overlaid: None, restarts_at_poweroff: None };
}

impl VmMarks {
    /// Whether something needs the content as it is.
    pub fn is_kept(self) -> bool {
        self.saved || self.overlaid
    }

    pub fn after(self, change: MarkChange) -> VmMarks {
        VmMarks {
            used: change.used.unwrap_or(self.used),
            saved: change.saved.unwrap_or(self.saved),
            overlaid: change.overlaid.unwrap_or(self.overlaid),
            restarts_at_poweroff: change.restarts_at_poweroff.unwrap_or(self.restarts_at_poweroff),
        }
    }
}

/// What an answer to a write or a flush says. With both off, a write is answered once it is committed, and a flush at
/// once. They are in the head, so that no owner can miss a change (journal/switches-in-the-head.md).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Switches {
    /// A flush waits until all that was acknowledged before it counts on the array, and so outlives a power cut of all
    /// hosts. It is off because each flush then takes several round trips to the array. Turn it on for a disk that
    /// must not lose its last seconds, such as a database's (journal/switches-in-the-head.md).
    pub durable_flush: bool,
    /// Each write waits for that, and on a plain disk also for its write-back, so the home volume has every
    /// acknowledged write. It is off because each write then costs what such a flush does, or more. Turn it on while a
    /// backup reads the home volume (journal/switches-in-the-head.md).
    pub write_through: bool,
    /// Whoever manages the disk's VM resets the disk once that has shut down. Hosts only keep this mark. It is off because
    /// it discards what the guest has written. Turn it on for a desktop that keeps nothing (journal/resetting-disks.md).
    // Version 0.2.0 stored only the other two.
    #[serde(default)]
    pub auto_reset: bool,
}

impl Switches {
    pub fn makes_flushes_durable(self) -> bool {
        self.durable_flush || self.write_through
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Tenure {
    /// The base is all of the disk.
    Closed,
    /// With at most [`MAX_REPLICAS`] peers.
    Open { owner: Incarnation, peers: Vec<Incarnation> },
    /// This head has no successor (D11).
    Deleted,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0} is not a head that this version of blockpool can read")]
pub struct BadHead(pub HeadName);

impl Head {
    /// Every name is this long, so that a rename needs no room on the array.
    pub const NAME_BYTES: usize = 214;

    /// The lowest floor at which a head may store its version, and what its tokens have written. 0.4.0 can't read one that does.
    pub const VERSION_FLOOR: u32 = 2;

    /// That of a new disk.
    pub fn first(epoch: Epoch, base: Position) -> Head {
        let (attachments, marks, home_writer, switches, needs_upkeep, undoes_strays) = Default::default();
        Head {
            epoch,
            tenure: Tenure::Closed,
            base,
            attachments,
            marks,
            attachments_since: epoch.number,
            content_since: epoch.number,
            stored_version: None,
            has_written: false,
            migration: Migration::Begun,
            home_writer,
            switches,
            needs_upkeep,
            undoes_strays,
            is_alone: false,
            inherits_log: false,
            format: HeadFormat::Third,
        }
    }

    /// A successor that says the same.
    pub fn renewed(&self, epoch: Epoch) -> Head {
        let is_open = self.owner().is_some();
        Head {
            epoch,
            is_alone: self.is_alone && is_open,
            inherits_log: self.inherits_log && is_open,
            format: HeadFormat::Third,
            ..self.clone()
        }
    }

    /// The head that follows a lone owner's if that can't be sealed. Nobody serves it, since no daemon has its run (S15).
    pub fn notice(&self, epoch: Epoch) -> Head {
        let mut notice = self.renewed(epoch);
        if let Tenure::Open { owner, .. } = &mut notice.tenure {
            owner.run = 0;
        }
        notice
    }

    /// The token of a restore that has not used its save up: the last writer is still the saved memory (A2).
    pub fn reserved(&self) -> Option<Token> {
        let current = self.attachments.current.map(|current| current.token);
        current.filter(|_| self.marks.saved && current != self.attachments.last_writer)
    }

    /// The last writer. A token that is only reserved counts, since a restored VM writes with it.
    pub fn writer(&self) -> Option<Token> {
        self.reserved().or(self.attachments.last_writer)
    }

    /// Names the content for those who only read it (R36): the token that was current last, or a random number if the
    /// content has been replaced since. A head that stores none gives what 0.4.0 has put into its pinned names.
    pub fn version(&self) -> Option<Token> {
        self.stored_version.or(self.writer())
    }

    pub fn is_notice(&self) -> bool {
        self.is_alone && self.owner().is_some_and(|owner| owner.run == 0)
    }

    pub fn owner(&self) -> Option<Incarnation> {
        self.holders().next()
    }

    pub fn peers(&self) -> &[Incarnation] {
        match &self.tenure {
            Tenure::Open { peers, .. } => peers,
            Tenure::Closed | Tenure::Deleted => &[],
        }
    }

    /// The owner comes first.
    pub fn holders(&self) -> impl Iterator<Item = Incarnation> {
        let owner = if let Tenure::Open { owner, .. } = self.tenure { Some(owner) } else { None };
        owner.into_iter().chain(self.peers().iter().copied())
    }

    /// Whether this head shows that the epoch is not the disk's, and never will be again (S8).
    pub fn supersedes(&self, epoch: Epoch) -> bool {
        self.epoch != epoch && self.epoch.number >= epoch.number
    }

    /// Whether its epoch may be one that has removed all attachments for a reset or a revert (D12).
    pub fn is_just_cleared(&self) -> bool {
        self.owner().is_some() && self.starts_afresh()
    }

    /// Whether its epoch has ended all tokens for good, as a reopen's does.
    pub(crate) fn starts_afresh(&self) -> bool {
        self.content_since == self.epoch.number
    }

    pub fn name(&self) -> HeadName {
        assert!(self.peers().len() <= MAX_REPLICAS);
        let mut bytes = self.epoch.number.to_be_bytes().to_vec();
        bytes.put_u64(self.epoch.nonce);
        bytes.put_u8(if self.tenure == Tenure::Deleted { DELETED } else { self.holders().count() as u8 });
        let holders = self.holders().map(|holder| u64::from(holder.host.0) << 32 | u64::from(holder.run));
        holders.chain(std::iter::repeat(0)).take(1 + MAX_REPLICAS).for_each(|holder| bytes.put_u64(holder));
        match self.format {
            HeadFormat::First => self.put_first_format(&mut bytes),
            HeadFormat::Second | HeadFormat::Third => self.put_second_format(&mut bytes),
        }
        let mut hasher = blake3::Hasher::new();
        // Otherwise one changed character would turn a name of the third format into one of the second.
        if self.format == HeadFormat::Third {
            hasher.update(b"h3");
        }
        let check = hasher.update(&bytes).finalize();
        bytes.put_slice(&check.as_bytes()[..CHECK_BYTES]);
        let fields = URL_SAFE_NO_PAD.encode(&bytes[size_of::<u32>()..]);
        let name = format!("h{}-{:010}-{fields}", self.format as u8, self.epoch.number);
        assert_eq!(name.len(), Head::NAME_BYTES);
        name.into()
    }

    fn put_second_format(&self, bytes: &mut Vec<u8>) {
        let Attachments { current, incoming, last_writer } = self.attachments;
        let writers = pack([last_writer.is_some(), self.home_writer.is_some()]);
        bytes.put_slice(&self.base.to_bytes()[..Position::FIELD_BYTES]);
        bytes.put_u8(self.flags() | pack([self.marks.used, self.marks.saved, self.marks.overlaid]) << 5);
        bytes.put_u8(flags_of(current) | flags_of(incoming) << 3 | writers << 6);
        let more = pack([self.is_alone, self.inherits_log, self.marks.restarts_at_poweroff, self.has_written]);
        let migration =
            pack([self.migration >= Migration::DestinationWaits, self.migration >= Migration::SourceHasRun]);
        bytes.put_u8(more | migration << 4);
        put_attachment(bytes, current, self.stored_version.filter(|_| incoming.is_some()));
        put_attachment(bytes, incoming, self.stored_version);
        bytes.put_u64(last_writer.map_or(0, |token| token.0));
        bytes.put_u32(self.attachments_since);
        bytes.put_u64(self.home_writer.map_or(0, |session| session.0));
        bytes.put_u32(self.content_since);
    }

    fn get_second_format(epoch: Epoch, bytes: &mut &[u8]) -> Head {
        let mut base = [0; Position::FIELD_BYTES];
        bytes.copy_to_slice(&mut base);
        let (flags, present, more) = (bytes.get_u8(), bytes.get_u8(), bytes.get_u8());
        let ([used, saved, overlaid], [has_last_writer, has_home_writer]) = (unpack(flags >> 5), unpack(present >> 6));
        let [is_alone, inherits_log, restarts_at_poweroff, has_written] = unpack(more);
        let migration = match unpack(more >> 4) {
            [false, _] => Migration::Begun,
            [true, false] => Migration::DestinationWaits,
            [true, true] => Migration::SourceHasRun,
        };
        let (current, incoming) = (get_attachment(present, bytes), get_attachment(present >> 3, bytes));
        let stored_version = incoming.err().or(current.err()).filter(|version| version.0 != 0);
        let (current, incoming) = (current.ok(), incoming.ok());
        let last_writer = has_last_writer.then_some(Token(bytes.get_u64()));
        Head {
            attachments: Attachments { current, incoming, last_writer },
            marks: VmMarks { used, saved, overlaid, restarts_at_poweroff },
            attachments_since: bytes.get_u32(),
            home_writer: has_home_writer.then_some(SessionId(bytes.get_u64())),
            content_since: bytes.get_u32(),
            stored_version,
            has_written,
            migration,
            is_alone,
            inherits_log,
            ..Head::first(epoch, Position::from_fields(&base)).with_flags(flags)
        }
    }

    fn put_first_format(&self, bytes: &mut Vec<u8>) {
        bytes.put_slice(&self.base.to_bytes());
        for attachment in [self.attachments.current, self.attachments.incoming] {
            bytes.put_u8(flags_of(attachment));
            put_attachment(bytes, attachment, None);
        }
        put_optional(bytes, self.attachments.last_writer.map(|token| token.0));
        bytes.put_u32(self.attachments_since);
        put_optional(bytes, self.home_writer.map(|session| session.0));
        bytes.put_u8(self.flags());
    }

    /// It has no marks, so each is set wherever it may be true. A shutdown would have reset a disk with auto-reset, so one
    /// that was only detached may have a saved VM.
    fn get_first_format(epoch: Epoch, bytes: &mut &[u8]) -> Option<Head> {
        let mut base = [0; Position::BYTES];
        bytes.copy_to_slice(&mut base);
        let [current, incoming] = [(); 2].map(|()| get_attachment(bytes.get_u8(), bytes).ok());
        let attachments = Attachments { current, incoming, last_writer: get_optional(bytes).map(Token) };
        let (attachments_since, home_writer) = (bytes.get_u32(), get_optional(bytes).map(SessionId));
        let head = Head::first(epoch, Position::from_bytes(&base)?).with_flags(bytes.get_u8());
        let saved = head.switches.auto_reset && attachments.is_empty() && attachments.last_writer.is_some();
        Some(Head {
            attachments,
            marks: VmMarks { used: attachments_since > 1, saved, ..VmMarks::default() },
            attachments_since,
            content_since: if attachments == Attachments::default() { attachments_since } else { 0 },
            home_writer,
            format: HeadFormat::First,
            ..head
        })
    }

    /// Those that both formats have.
    fn flags(&self) -> u8 {
        let Switches { durable_flush, write_through, auto_reset } = self.switches;
        pack([durable_flush, write_through, self.needs_upkeep, self.undoes_strays, auto_reset])
    }

    fn with_flags(self, flags: u8) -> Head {
        let [durable_flush, write_through, needs_upkeep, undoes_strays, auto_reset] = unpack(flags);
        Head { switches: Switches { durable_flush, write_through, auto_reset }, needs_upkeep, undoes_strays, ..self }
    }

    fn decode(name: &str) -> Option<Head> {
        let (format, rest) = name.split_once('-')?;
        let (number, fields) = rest.split_once('-')?;
        let bytes = URL_SAFE_NO_PAD.decode(fields).ok().filter(|bytes| bytes.len() == FIELD_BYTES + CHECK_BYTES)?;
        let bytes = &mut &bytes[..];
        let epoch = Epoch { number: number.parse().ok()?, nonce: bytes.get_u64() };
        let count = bytes.get_u8();
        let holders =
            [(); 1 + MAX_REPLICAS].map(|()| Incarnation { host: HostId(bytes.get_u32()), run: bytes.get_u32() });
        let tenure = match count {
            0 => Tenure::Closed,
            DELETED => Tenure::Deleted,
            _ => Tenure::Open { owner: holders[0], peers: holders.get(1..count.into())?.to_vec() },
        };
        let head = match format {
            "h1" => Head::get_first_format(epoch, bytes)?,
            "h2" => Head { format: HeadFormat::Second, ..Head::get_second_format(epoch, bytes) },
            "h3" => Head::get_second_format(epoch, bytes),
            _ => return None,
        };
        Some(Head { tenure, ..head })
    }
}

impl TryFrom<HeadName> for Head {
    type Error = BadHead;

    /// A head has only one name, so writing it again tests the hash and all padding.
    fn try_from(name: HeadName) -> Result<Head, BadHead> {
        Head::decode(&name).filter(|head| head.name() == name).ok_or(BadHead(name))
    }
}

impl From<Head> for HeadName {
    fn from(head: Head) -> HeadName {
        head.name()
    }
}

fn put_optional(bytes: &mut Vec<u8>, number: Option<u64>) {
    bytes.put_u8(number.is_some().into());
    bytes.put_u64(number.unwrap_or(0));
}

fn get_optional(bytes: &mut &[u8]) -> Option<u64> {
    (bytes.get_u8() != 0).then_some(bytes.get_u64())
}

/// The first flag is the lowest bit.
fn pack<const N: usize>(flags: [bool; N]) -> u8 {
    flags.into_iter().rfold(0, |bits, flag| bits << 1 | u8::from(flag))
}

fn unpack<const N: usize>(bits: u8) -> [bool; N] {
    std::array::from_fn(|place| bits >> place & 1 != 0)
}

fn flags_of(attachment: Option<Attachment>) -> u8 {
    attachment.map_or(0, |it| pack([true, it.name.is_some(), it.multi_conn]))
}

fn put_attachment(bytes: &mut Vec<u8>, attachment: Option<Attachment>, if_absent: Option<Token>) {
    bytes.put_u64(attachment.map(|it| it.token).or(if_absent).map_or(0, |token| token.0));
    bytes.put_u32(attachment.map_or(0, |it| it.host.0));
    bytes.put_u64(attachment.and_then(|it| it.name).map_or(0, |name| name.0));
}

/// For an absent one, it gives what is in its token field.
fn get_attachment(flags: u8, bytes: &mut &[u8]) -> Result<Attachment, Token> {
    let (token, host) = (Token(bytes.get_u64()), HostId(bytes.get_u32()));
    let name = (flags & 2 != 0).then_some(AttachmentName(bytes.get_u64()));
    (flags & 1 != 0).then_some(Attachment { token, host, name, multi_conn: flags & 4 != 0 }).ok_or(token)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fullest() -> Head {
        let mut base = [7; Position::BYTES];
        let check = blake3::hash(&base[..30]);
        base[30..].copy_from_slice(&check.as_bytes()[..2]);
        let host = |number| Incarnation { host: HostId(number), run: u32::MAX - number };
        let current = Attachment { token: Token(1), host: HostId(2), name: Some(AttachmentName(3)), multi_conn: false };
        let incoming = Attachment { token: Token(u64::MAX), host: HostId(5), name: None, multi_conn: true };
        Head {
            epoch: Epoch { number: 12, nonce: 0x0123_4567_89ab_cdef },
            tenure: Tenure::Open { owner: host(0), peers: (1..=4).map(host).collect() },
            base: Position::from_bytes(&base).unwrap(),
            attachments: Attachments { current: Some(current), incoming: Some(incoming), last_writer: Some(Token(1)) },
            marks: VmMarks { used: true, overlaid: true, ..VmMarks::default() },
            attachments_since: 11,
            content_since: 9,
            stored_version: None,
            has_written: false,
            migration: Migration::Begun,
            home_writer: Some(SessionId(0)),
            switches: Switches { durable_flush: false, write_through: true, auto_reset: false },
            needs_upkeep: true,
            undoes_strays: false,
            is_alone: false,
            inherits_log: false,
            format: HeadFormat::Second,
        }
    }

    #[test]
    fn the_stored_form_never_changes() {
        assert_eq!(
            &*fullest().name(),
            "h2-0000000012-ASNFZ4mrze8FAAAAAP____8AAAAB_____gAAAAL____9AAAAA_____wAAAAE____-wcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHB6brAAAAAAAAAAABAAAAAgAAAAAAAAAD__________8AAAAFAAAAAAAAAAAAAAAAAAAAAQAAAAsAAAAAAAAAAAAAAAmW0tPL"
        );
    }

    #[test]
    fn a_successor_of_a_head_of_the_second_format_has_the_same_fields_and_another_check() {
        let (old, new) = (fullest().name(), fullest().renewed(fullest().epoch).name());
        assert_eq!((&new[..2], &new[2..200]), ("h3", &old[2..200]));
        assert!(Head::try_from(HeadName::from(new.replacen("h3", "h2", 1))).is_err());
    }

    #[test]
    fn a_head_of_the_first_format_keeps_its_name_and_counts_as_used() {
        let name = HeadName::from(
            "h1-0000000012-ASNFZ4mrze8FAAAAAP____8AAAAB_____gAAAAL____9AAAAA_____wAAAAE____-wcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHB6lbAwAAAAAAAAABAAAAAgAAAAAAAAADBf__________AAAABQAAAAAAAAAAAQAAAAAAAAABAAAACwEAAAAAAAAAAAYJJgLL",
        );
        let old = Head::try_from(name.clone()).unwrap();
        assert_eq!(old.name(), name);
        let (next, marks) = (old.renewed(old.epoch), VmMarks { used: true, ..VmMarks::default() });
        assert_eq!(next, Head { marks, content_since: 0, format: HeadFormat::Third, ..fullest() });
        assert_eq!(next.name().len(), name.len());
    }

    #[test]
    fn every_kind_of_head_comes_back_from_its_name() {
        let first = Head::first(Epoch { number: u32::MAX, nonce: 0 }, fullest().base);
        let alone = Tenure::Open { owner: Incarnation { host: HostId(0), run: 0 }, peers: Vec::new() };
        for head in [
            fullest(),
            Head { tenure: Tenure::Deleted, ..fullest() },
            Head { tenure: alone, is_alone: true, undoes_strays: true, ..fullest() },
            Head { marks: VmMarks { saved: true, ..VmMarks::default() }, ..fullest() },
            Head { inherits_log: true, ..fullest() },
            Head { has_written: true, ..fullest() },
            Head { migration: Migration::DestinationWaits, ..fullest() },
            Head { migration: Migration::SourceHasRun, ..fullest() },
            Head { marks: VmMarks { restarts_at_poweroff: true, ..VmMarks::default() }, ..fullest() },
            first,
        ] {
            assert_eq!(Head::try_from(head.name()), Ok(head));
        }
    }

    #[test]
    fn a_version_is_stored_beside_any_one_attachment() {
        let both = fullest().attachments;
        for (current, incoming) in [(None, None), (both.current, None), (None, both.incoming)] {
            let attachments = Attachments { current, incoming, ..both };
            let head = Head { attachments, stored_version: Some(Token(77)), ..fullest() };
            assert_eq!(Head::try_from(head.name()), Ok(head));
        }
    }

    #[test]
    fn a_name_that_is_changed_or_cut_anywhere_is_refused() {
        let name = fullest().name();
        for at in 0..name.len() {
            assert!(Head::try_from(HeadName::from(&name[..at])).is_err());
            for other in ["0", "z", "-", "é"].into_iter().filter(|other| **other != name[at..=at]) {
                let changed = [&name[..at], other, &name[at + 1..]].concat();
                assert!(Head::try_from(HeadName::from(changed)).is_err(), "{other} at {at}");
            }
        }
    }
}
