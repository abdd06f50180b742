//! What a host tells of the clients that read a disk without a token.

use blockpool_block::{DiskId, ImageId};
use blockpool_store::Position;
use serde::{Deserialize, Serialize};
use std::net::IpAddr;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reader {
    /// As the client has asked for it.
    pub export: String,
    pub disk: DiskId,
    pub reading: Reading,
    pub pid: Option<i32>,
    /// The UUID of the VM that this process runs.
    pub vm: Option<String>,
    /// It has no connection, and its host can't see whether it has ended.
    #[serde(default)]
    pub is_cut_off: bool,
    /// It has no connection. Its process may live on without ever making another.
    #[serde(default)]
    pub is_idle: bool,
}

/// What a client without a token reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reading {
    pub content: Content,
    /// Over TCP, this is all that tells readers apart.
    pub machine: Option<IpAddr>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// The disk itself, with this [`blockpool_disk::Head::content_since`].
    Since(u32),
    Snapshot(Position),
    Image(ImageId),
}
