//! A disk under test, and the guests that use it.

use super::content::{Kind, Value};
use super::history::{Floor, History, Source};
use super::switch::Switch;
use blockpool_block::{Attachment, AttachmentChange, BlockRange, DiskId, Incarnation, Time, Token};
use blockpool_disk::{ConnectionId, Head, Prospect, Switches};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

pub(crate) struct Subject {
    pub id: DiskId,
    pub kind: Kind,
    /// Those that it is given before its first VM starts.
    pub first_switches: Switches,
    /// All that commands have asked for, each with the epoch that it had seen.
    pub switchings: Vec<(Switches, u32)>,
    pub durable_flush: Switch,
    pub write_through: Switch,
    pub history: History,

    /// Each token that a head has had, with the number of the first such head.
    pub tokens: BTreeMap<Token, u32>,
    /// All that commands have asked for, to be repeated late.
    pub changes: Vec<(AttachmentChange, u32)>,
    pub prospects: Vec<Prospect>,
    /// The resets and reverts that a host is working on, by tag, and what each would leave.
    pub replacements: BTreeMap<u64, Vec<Value>>,
    /// Whether any has been asked for.
    pub may_be_cleared: bool,
    /// Those that were reported, and that nobody has asked to delete.
    pub snapshots: BTreeMap<String, Vec<Value>>,
    pub reopened_at: Option<Time>,
    pub is_deleted: bool,
}

pub(crate) struct Guest {
    pub subject: usize,
    pub host: usize,
    pub role: Role,
    /// The one that its handshakes go by.
    pub head: Head,
    pub connection: Option<ConnectionId>,
    /// The cell that it last wrote or read, and the value there.
    pub remembered: Option<(usize, Value)>,
    pub stops_at: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    /// It uses the plain name, and now and then tries to write.
    Reader,
    Vm {
        attachment: Attachment,
        was_incoming: bool,
    },
    /// It has another host's token.
    Intruder(Token),
}

pub(crate) struct Connection {
    pub guest: usize,
    pub host: Incarnation,
    pub hits: blockpool_host::HitReader,
    /// Requests arrive in order, so none before this.
    pub next_arrival: Time,
    /// Of the last write that was acknowledged.
    pub last_write_asked_at: Time,
    pub open: BTreeMap<u64, (Time, Asked)>,
}

#[derive(Debug)]
pub(crate) struct ImageRead {
    pub host: Incarnation,
    pub image: usize,
    pub range: BlockRange,
    pub asked_at: Time,
}

pub(crate) enum Asked {
    Read {
        floor: Floor,
        cells: Range<usize>,
    },
    Write {
        source: Source,
        cells: Range<usize>,
    },
    /// A write under an incoming token of what may be there already. Its answer says as much as a read's (A5).
    Rewrite {
        floor: Floor,
        start: usize,
        values: Vec<Value>,
    },
    /// A write that must be refused.
    Forbidden,
    Flush(Floor),
}

impl Subject {
    pub fn new(id: DiskId, kind: Kind, first_switches: Switches) -> Subject {
        Subject {
            id,
            kind,
            first_switches,
            switchings: Vec::new(),
            durable_flush: Switch::Off,
            write_through: Switch::Off,
            history: History::new(&kind.first_values()),

            tokens: BTreeMap::new(),
            changes: Vec::new(),
            prospects: Vec::new(),
            replacements: BTreeMap::new(),
            may_be_cleared: false,
            snapshots: BTreeMap::new(),
            reopened_at: None,
            is_deleted: false,
        }
    }

    /// A command has returned under this head, so the earlier tokens that it lacks can write no more.
    pub fn command_returned(&mut self, now: Time, head: &Head) {
        let present: BTreeSet<Token> = head.attachments.iter().map(|attachment| attachment.token).collect();
        let gone = self.tokens.iter().filter(|(token, since)| **since < head.epoch.number && !present.contains(token));
        gone.for_each(|(token, _)| self.history.revoke(*token, now));
        self.durable_flush.command_returned(now, head.epoch.number, head.switches.durable_flush);
        self.write_through.command_returned(now, head.epoch.number, head.switches.write_through);
    }
}

impl Role {
    pub fn token(self) -> Option<Token> {
        match self {
            Role::Reader => None,
            Role::Vm { attachment, .. } => Some(attachment.token),
            Role::Intruder(token) => Some(token),
        }
    }
}
