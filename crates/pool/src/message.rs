//! What pools say to each other. Any of it may be lost, repeated or reordered.

use crate::page::{Mask, PageId};
use blockpool_block::{Block, BlockAddr, Fingerprint, Image, ImageId, Incarnation, Time};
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
    /// From a busy home: ask for these pages through relays.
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

    /// To the directory: who holds the primaries of these?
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

    /// To the directory. `room` is how many more blocks the sender could hold as primaries.
    Update {
        changes: Vec<(u64, Change)>,
        room: u32,
    },
    /// From the directory: other hosts hold the primaries of these already.
    Updated {
        duplicates: Vec<u64>,
        room: u32,
    },
    /// From the directory: the disks that these were cached for have overwritten them.
    Overwritten {
        keys: Vec<u64>,
    },
    /// Primaries that the sender has no room for.
    Spill {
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
    /// Whether it asks its receiver for work and an answer.
    pub fn is_request(&self) -> bool {
        use Message::*;
        matches!(self, Ask(_) | AskExtras(_) | AskOrder(_) | Locate { .. } | Fetch { .. })
    }

    /// No read is waiting for it yet, so it may travel by a slower way.
    pub fn is_bulk(&self) -> bool {
        match self {
            Message::Ask(Ask { is_ahead, .. }) | Message::Answer(Answer { is_ahead, .. }) => *is_ahead,
            Message::AskExtras(_) | Message::Extras(_) | Message::AskOrder(_) | Message::Hearsay(_) => true,
            Message::Neighbour { .. } => true,
            Message::Update { .. } | Message::Updated { .. } | Message::Overwritten { .. } | Message::Spill { .. } => {
                true
            }
            _ => false,
        }
    }
}

/// To a page's home, which finds these blocks wherever they are, or to a relay. Repeated until it is answered.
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

impl Ask {
    pub fn page_id(&self) -> PageId {
        PageId { image: self.image.id, number: self.page }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Route {
    ToHome,
    ToRelay,
    /// To the home, from a host that can't use a relay: it is one itself, or its first choice has failed.
    FromRelay,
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
    /// The sender holds this block's primary, unless another host does.
    Claim,
    /// The block was spilled to the sender, whose claim may overtake the giver's withdrawal.
    Inherit {
        giver: Incarnation,
    },
    Withdraw,
    /// A disk has no more use for it, which its holder should hear.
    Overwritten,
}

/// Pages to ask relays for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Hot {
    Home(Incarnation),
    Image(ImageId),
}

/// Tells a home how far a host has come in a page, and asks for whatever it is likely to need next.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskExtras {
    pub image: Image,
    pub page: u64,
    /// The read that has just been made, and those before it.
    pub read: Mask,
    pub used: Mask,
    /// The blocks that the host has never had.
    pub unseen: Mask,
    /// As in an ask.
    pub is_clustered: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Extras {
    pub page: PageId,
    pub mask: Mask,
    pub blocks: Vec<Block>,
    /// Those that no host has read yet. The home wants to hear when one does.
    pub guessed: Mask,
}

/// How many reads say where a reader is.
pub const LANDMARKS: usize = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskOrder {
    pub image: ImageId,
    pub reader: u64,
    pub landmarks: [BlockAddr; LANDMARKS],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hearsay {
    pub image: ImageId,
    pub reader: u64,
    /// Each read's first block and length.
    pub steps: Vec<(BlockAddr, u32)>,
}
