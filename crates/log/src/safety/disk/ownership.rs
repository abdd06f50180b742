//! How far this host owns a disk.

use crate::interface::ids::Epoch;
use crate::safety::owner::Owner;
use crate::safety::takeover::Takeover;
use crate::safety::takeover::seal::Purpose;

pub(crate) enum Ownership {
    None,
    /// Steps 2 to 4 of a takeover (R7).
    Recovering(Box<Takeover>),
    /// From step 5 on.
    Owner(Box<Owner>),
}

impl Ownership {
    pub fn epoch(&self) -> Option<Epoch> {
        match self {
            Ownership::None => None,
            Ownership::Recovering(takeover) => Some(takeover.epoch()),
            Ownership::Owner(owner) => Some(owner.epoch()),
        }
    }

    pub fn owner(&self) -> Option<&Owner> {
        if let Ownership::Owner(owner) = self { Some(owner) } else { None }
    }

    /// The takeover, if it is one that stops the disk for a delete (R22).
    pub fn quiescing(&self) -> Option<&Takeover> {
        match self {
            Ownership::Recovering(takeover) if takeover.purpose() == Purpose::Quiesce => Some(takeover),
            _ => None,
        }
    }
}
