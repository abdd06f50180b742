//! Where a block is in the ring.

use super::Position;
use blockpool_block::Fingerprint;
use serde::{Deserialize, Serialize};

/// Where a logged block is, and what must be found there (R16).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// For zeros, that of the header which lists them.
    pub position: Position,
    pub fingerprint: Fingerprint,
}

impl Place {
    /// Zeros need no reading, and only they can span more than a block.
    pub fn is_zeros(&self) -> bool {
        self.fingerprint == Fingerprint::ZERO
    }
}
