//! What a guest's requests can wait for.

use serde::{Deserialize, Serialize};

/// Hosts store figures in this order, so only append.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// The attach command, and the client's handshake.
    Opening,
    /// This host's own work: hits, and the sending of replies.
    ThisHost,
    /// Reads of blocks that another host had.
    OtherHosts,
    /// Reads of blocks, or of maps, that only the array had.
    Array,
    /// The copies of writes, and the confirmation of reads where the clock may stop (R9).
    Peers,
    /// The rest of a block of which a write covers only a part.
    OldContent,
    /// Room in the write buffers.
    Throttling,
    Flushes,
    /// A change of the disk's owner or peers.
    Takeover,
    /// A request that had no answer when its client hung up, or when the figures were taken.
    Unanswered,
}

impl Cause {
    pub const ALL: [Cause; 10] = {
        use Cause::*;
        [Opening, ThisHost, OtherHosts, Array, Peers, OldContent, Throttling, Flushes, Takeover, Unanswered]
    };
}
