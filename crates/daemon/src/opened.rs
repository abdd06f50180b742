//! What a handshake hands to the driver.

use super::access::{Access, Transport};
use blockpool_block::{Volume, VolumeName};
use blockpool_host::Export;
use std::sync::Arc;

pub struct Opened {
    pub name: VolumeName,
    pub export: Export,
    /// Those that its reads may go to: an image's, and a plain disk's home volume.
    pub volumes: Vec<Volume>,
    pub access: Access,
    pub via: Transport,
    pub _opening: Opening,
}

/// Counts a client from before its lookup until the driver counts it, so that an image's removal can't miss it. All
/// who are opening one export share one.
pub type Opening = Arc<()>;
