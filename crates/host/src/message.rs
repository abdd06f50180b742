//! What hosts say to each other, and its form on the wire.

use serde::{Deserialize, Serialize};

/// Links agree on this when they are made.
pub const PROTOCOL_VERSION: u32 = 19;

/// No encoded message is longer.
pub const MAX_MESSAGE_BYTES: usize = 2 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Pool(blockpool_pool::Message),
    Disk(blockpool_disk::Message),
}

#[derive(Debug, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct DecodeError(#[from] postcard::Error);

impl Message {
    /// Appends to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        postcard::to_io(self, out).expect("writing to memory can't fail");
    }

    pub fn decode(bytes: &[u8]) -> Result<Message, DecodeError> {
        Ok(postcard::from_bytes(bytes)?)
    }
}
