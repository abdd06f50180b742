//! How a draft is named on the array.

use blockpool_block::{OWN_VOLUME_PREFIX, Volume, VolumeId};
use serde::{Deserialize, Serialize};
use std::fmt;

/// The volume into which one run of `disk release` copies a layered disk. It is displayed as its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draft {
    /// The disk's identity.
    pub of: VolumeId,
    /// The draft's own identity.
    pub id: VolumeId,
}

impl Draft {
    pub fn volume(self, size_bytes: u64) -> Volume {
        Volume::new(self.to_string(), self.id, size_bytes)
    }

    pub(crate) fn parse(name: &str) -> Option<Draft> {
        let (of, id) = name.strip_prefix(OWN_VOLUME_PREFIX)?.strip_prefix("draft-")?.split_once('-')?;
        let identity = |hex| u64::from_str_radix(hex, 16).ok().map(VolumeId);
        Some(Draft { of: identity(of)?, id: identity(id)? }).filter(|draft| draft.to_string() == name)
    }
}

impl fmt::Display for Draft {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{OWN_VOLUME_PREFIX}draft-{}-{}", self.of, self.id)
    }
}
