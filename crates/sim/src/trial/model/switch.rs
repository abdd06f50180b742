//! Which answers one of a disk's switches binds.

use blockpool_block::Time;

/// `since` is the number of an epoch from which every head has had it on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Switch {
    #[default]
    Off,
    Landed {
        since: u32,
    },
    /// A command has returned under one of those heads.
    Reported {
        since: u32,
        at: Time,
    },
}

impl Switch {
    pub fn head_landed(&mut self, epoch: u32, is_on: bool) {
        match *self {
            _ if !is_on => *self = Switch::Off,
            Switch::Off => *self = Switch::Landed { since: epoch },
            Switch::Landed { .. } | Switch::Reported { .. } => {}
        }
    }

    pub fn command_returned(&mut self, now: Time, epoch: u32, is_on: bool) {
        match *self {
            Switch::Landed { since } if is_on && since <= epoch => *self = Switch::Reported { since, at: now },
            _ => {}
        }
    }

    pub fn binds_write(self, asked_at: Time) -> bool {
        matches!(self, Switch::Reported { at, .. } if at <= asked_at)
    }

    /// A host that is cut off may not know of the switch. But then it has taken no write since.
    pub fn binds_flush(self, handshake_epoch: u32, last_write_asked_at: Time) -> bool {
        matches!(self, Switch::Reported { since, .. } if since <= handshake_epoch)
            || self.binds_write(last_write_asked_at)
    }
}
