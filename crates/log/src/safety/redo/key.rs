//! The secret of one redo log.

use serde::{Deserialize, Serialize};
use std::fmt;

/// Keys the batches' hashes. A guest chooses what its blocks in the ring hold, but without this it can't make a header.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Key(pub [u8; 32]);

impl fmt::Debug for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Key(..)")
    }
}
