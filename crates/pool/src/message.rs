//! What pools say to each other. Any of it may be lost, repeated or reordered.

use crate::deputies::Hot;
use crate::extras::{AskExtras, Extras};
use crate::hearsay::{AskOrder, Hearsay};
use crate::page::{Mask, PageId};
use blockpool_block::{Block, Fingerprint, Image, Incarnation, Time};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// No message carries more blocks, or asks for more.
pub const MAX_BLOCKS: usize = 128;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Ask(Ask),
    Answer(Answer),
    /// The home can't give these blocks, and the asker must find them itself.
    Refuse {
        page: PageId,
        mask: Mask,
    },
    /// From a busy home: ask for these pages through deputies.
    Hot(Hot),
    /// To a page's home: a page beside it has just been used for the first time.
    Neighbour {
        image: Image,
        page: u64,
    },
    AskExtras(AskExtras),
    Extras(Extras),
    AskOrder(AskOrder),
    Hearsay(Hearsay),

    /// To the directory: who keeps these?
    Locate {
        request: u64,
        keys: Vec<u64>,
    },
    Located {
        request: u64,
        holders: Vec<Option<Incarnation>>,
    },
    /// To a holder. `listed` says that the directory named it for every one of them.
    Fetch {
        request: u64,
        fingerprints: Vec<Fingerprint>,
        listed: bool,
    },
    /// Those that the holder had, in order.
    Fetched {
        request: u64,
        blocks: Vec<Block>,
    },

    /// To the directory. `room` is how many more blocks the sender could keep.
    Update {
        changes: Vec<(u64, Change)>,
        room: u32,
    },
    /// From the directory: other hosts keep these already.
    Updated {
        duplicates: Vec<u64>,
        room: u32,
    },
    /// From the directory: the disks that these were kept for have overwritten them.
    Overwritten {
        keys: Vec<u64>,
    },
    /// Kept blocks that the sender has no room for.
    Pass {
        id: u64,
        blocks: Vec<Block>,
    },

    Ping {
        asked_at: Time,
    },
    Pong {
        asked_at: Time,
        /// How long the sender's oldest unanswered read of the array has waited.
        array_wait: Duration,
    },
}

impl Message {
    /// No read is waiting for it yet, so it may travel by a slower way.
    pub fn is_bulk(&self) -> bool {
        match self {
            Message::Ask(Ask { is_ahead, .. }) | Message::Answer(Answer { is_ahead, .. }) => *is_ahead,
            Message::AskExtras(_) | Message::Extras(_) | Message::AskOrder(_) | Message::Hearsay(_) => true,
            Message::Neighbour { .. } => true,
            Message::Update { .. } | Message::Updated { .. } | Message::Overwritten { .. } | Message::Pass { .. } => {
                true
            }
            _ => false,
        }
    }
}

/// To a page's home, which finds these blocks wherever they are, or to its deputy. Repeated until it is answered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ask {
    pub image: Image,
    pub page: u64,
    pub mask: Mask,
    /// What the sender's own readers have read of the page.
    pub used: Mask,
    pub route: Route,
    /// How busy the sender has lately been as a home.
    pub load: u32,
    /// A prefetch.
    pub is_ahead: bool,
    /// The sender's reads often go on to a neighbouring page.
    pub is_clustered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Route {
    ToHome,
    ToDeputy,
    /// From a deputy, which can't be sent elsewhere.
    Relayed,
}

/// Says what it is about, so it is true however late or often it arrives.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    pub page: PageId,
    pub mask: Mask,
    /// One for each of the mask. Their hashes are the map.
    pub blocks: Vec<Block>,
    /// Those for which the asker had to wait for the array.
    pub from_array: Mask,
    /// As in the ask.
    pub is_ahead: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// The sender keeps this block, unless another host does.
    Claim,
    /// The block was passed to the sender, whose claim may overtake the giver's withdrawal.
    Inherit {
        giver: Incarnation,
    },
    Withdraw,
    /// A disk has no more use for it, which its holder should hear.
    Overwritten,
}
