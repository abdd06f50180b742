//! A disk's connections on this host, and what each may do. That follows from its token and the record alone (A4).

use crate::interface::client::ConnectionId;
use blockpool_block::{Attachments, Standing, Token};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    ReadOnly,
    Writer(Token),
    Incoming(Token),
    Revoked,
}

impl Access {
    pub fn of(token: Option<Token>, attachments: &Attachments) -> Access {
        let Some(token) = token else { return Access::ReadOnly };
        match attachments.standing(token) {
            Standing::Current => Access::Writer(token),
            Standing::Incoming if planted!(IncomingMayWrite) => Access::Writer(token),
            Standing::Incoming => Access::Incoming(token),
            Standing::Revoked if planted!(RevokedMayWrite) => Access::Writer(token),
            Standing::Revoked => Access::Revoked,
        }
    }

    pub fn token(self) -> Option<Token> {
        match self {
            Access::Writer(token) | Access::Incoming(token) => Some(token),
            Access::ReadOnly | Access::Revoked => None,
        }
    }
}

#[derive(Default)]
pub(crate) struct Connections(BTreeMap<ConnectionId, Access>);

impl Connections {
    pub fn set(&mut self, id: ConnectionId, access: Access) {
        self.0.insert(id, access);
    }

    pub fn remove(&mut self, id: ConnectionId) {
        self.0.remove(&id);
    }

    pub fn access(&self, id: ConnectionId) -> Option<Access> {
        self.0.get(&id).copied()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn ids(&self) -> Vec<ConnectionId> {
        self.0.keys().copied().collect()
    }

    /// Those that a new connection with this token ends, since a relay may still hold writes of theirs (A3).
    pub fn superseded_by(&self, token: Token, attachments: &Attachments) -> Vec<ConnectionId> {
        let allows_several = attachments.iter().any(|it| it.token == token && it.multi_conn);
        let is_superseded = |access: Access| access.token() == Some(token) && !allows_several;
        self.0.iter().filter(|(_, access)| is_superseded(**access)).map(|(id, _)| *id).collect()
    }

    /// Those whose access these attachments change, each with its new one.
    pub fn changed_by(&self, attachments: &Attachments) -> Vec<(ConnectionId, Access)> {
        let changed = |(id, access): (&ConnectionId, &Access)| {
            let now = Access::of(Some(access.token()?), attachments);
            (now != *access).then_some((*id, now))
        };
        self.0.iter().filter_map(changed).collect()
    }

    /// All but the revoked, which need nothing of the disk.
    pub fn clients(&self) -> usize {
        self.0.values().filter(|access| **access != Access::Revoked).count()
    }

    pub fn has_revoked(&self) -> bool {
        self.clients() < self.0.len()
    }

    pub fn writers(&self) -> usize {
        self.0.values().filter(|access| matches!(access, Access::Writer(_))).count()
    }
}
